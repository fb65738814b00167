# F10d. A restore of etcd forgets a node that has only just returned
Status: open

**Found by** a test of what the fix of F10c left, by a model.

**How it showed.** A forgotten node returned, and etcd was lost at once. After a restore from before the return, `evict --fleet` exited with 0,
though that node was down and held the version. With 6 s between the return and the loss, `evict` failed, as it should.

**Cause.** An agent reads a returned peer's life 1 to 2 s after it sees the peer. If etcd has been restored by then, it finds the life that
`forget` ended, and takes the return for a registration that a backup brought back (F10a).

**Tried.** F10c's fix, which narrowed the window to this. Counting every registration as a return was F10a.

**Test.** `test_a_forgotten_node_that_returns_just_before_a_restore_counts`, which is expected to fail.
