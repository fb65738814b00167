# T23b. A mistyped digest on one node hid another's storage trouble
Status: fixed

**How it showed.** A node with a stale mirror left TROUBLE, and its `storage_failing` fell to 0, when a user of another node ran a digest that does not exist.
**Found by** a separate review that reviewed the network code, on real processes.
**Cause.** A node kept only its latest failure, even one that is not shown, or that the next good read ends.
**Fix.** It keeps one for each version and fault, up to 16, and shows the latest that counts. Those that are not shown, or will pass, make room first.
**Test.** `crates/cli/tests/cluster/storage_trouble.rs::a_mistyped_digest_does_not_hide_a_stale_mirror`, which fails without the fix, and a unit test in `relay/src/stats/trouble.rs`.
**Cost.** None.
**Review,** by a separate review. On real processes, a node with a stale mirror stayed in TROUBLE, with its gauge at 1, after a digest was mistyped on another node. Before the fix the report vanished.
