# C25. A server that a Python launcher starts outlives its spoilt file
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** Only the launcher was ended. A server that it had started by `subprocess` or `os.system` went on answering from the wrong bytes.

**Cause.** The keeper finds only processes that have the lease's file mapped, and an exec ends that mapping. By a reading of the code, the Rust client leaves children running too.

**Fix.** The keeper also signals all that the reader has started since it opened the model, which it knows as in [C2](C2-live-server-loses-its-lease.md). After `close`, it signals only those that share the lease.

**Test.** `test_so_is_a_server_that_it_has_started`.

**Cost.** None.
