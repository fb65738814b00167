# C22. `Lease::read` waits for ever once an early load has failed
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** The source proved bad, and a read of a late file never returned.

**Cause.** It opened the file in the gate, which reports no failures.

**Fix.** For a late file it waits at the agent's socket first, and returns the refusal. An open by path is [C22a](C22a-rust-open-hangs-on-a-failed-load.md).

**Test.** `a_read_of_a_late_file_fails_with_its_load`.

**Cost.** One `getxattr` at the first read of each file.
