# C2b. Python's keepers pile up, and hold a launcher's standard error
Status: fixed

**Found by.** A separate test of the readers' fixes, by a model.

**How it showed.** 30 forks that each ran a program left 30 keepers. Whoever read a launcher's standard error waited for as long as its server lived.

**Cause.** The fix of [C2](C2-live-server-loses-its-lease.md) bred both. A fork's keeper stayed while anybody had the lease, and one that stayed for a server kept that stream.

**Fix.** Only the opener's keeper stays for others, and it drops the stream when it stays for a server.

**Test.** `test_a_forks_keeper_ends_with_the_fork` and `test_a_launchers_caller_does_not_wait_for_its_server`.

**Cost.** Only the agent's log says why such a server is ended.
