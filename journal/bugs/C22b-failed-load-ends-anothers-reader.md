# C22b. One version's failed load kills the Python reader of another
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** A server fell back from a failed early load to an earlier version, and was killed while it waited for that.

**Cause.** The watcher took a wait in any FUSE mount for one in its own gate. The fix of C22a had copied that to Rust.

**Fix.** The gate says whether anybody waits in it, by `user.chainload.awaited`, and both clients ask that too. It does not say who, so another process that waits for the failed version at the same time still counts.

**Test.** `test_a_failed_load_spares_a_reader_that_waits_for_another_version`. Rust has none of its own.

**Cost.** None.

**What it left.** Another process's wait was [C22d](C22d-strangers-wait-ends-a-fallback.md).
