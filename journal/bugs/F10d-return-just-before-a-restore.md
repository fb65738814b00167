# F10d. A restore of etcd forgets a node that has only just returned
Status: fixed

**Found by** a test of what the fix of F10c left, by a model.

**How it showed.** A forgotten node returned, and etcd was lost at once. After a restore from before the return, `evict --fleet` exited with 0,
though that node was down and held the version. With 6 s between the return and the loss, `evict` failed, as it should.

**Cause.** An agent reads a returned peer's life 1 to 2 s after it sees the peer. If etcd has been restored by then, it finds the life that
`forget` ended, and takes the return for a registration that a backup brought back (F10a).

The window had no bound if the witness had never known the node to be forgotten, since it then read no life while the node was present.

**Fix.** A life counts only if it is read in one transaction with the registration that was seen (`etcd/arrivals.rs`). That is done at once for a forgotten peer, and soon for any other.
If the registration has gone by then, or the session ends first, the peer counts. The witness's set of doubtful returns is gone.

Two ways that need no read were dropped on paper. The life cannot go into the member's entry, which 55530738 parses strictly. Comparing the registration's revision with that of the `forget` would undo a `forget` after etcd was emptied.

**Test.** `test_a_forgotten_node_that_returns_just_before_a_restore_counts`, and the one after it. The property test in `witness.rs` now restores etcd right after each visit.

**Cost.** Each agent makes a small read when peers arrive: at most one every 4 s with 40 peers in view. If etcd fails again between an agent's listing of a backup and that read, a `forget` must be repeated ([F10e](F10e-unread-registration-undoes-forget.md)).
