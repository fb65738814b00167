# H30. A relative socket in a deep folder killed a sound early server
Status: fixed

**How it showed.** The server started, and was ended at once "because its model cannot be had".

**Found by** the first reviews, of fe1f93d.

**Cause.** To follow a load, clients make the socket's path absolute. An address holds only 107 bytes.

**Fix.** Both clients reach a longer path through its descriptor in `/proc/self/fd`. Python's `timeout=math.inf`, which raised
`OverflowError`, now means no timeout.

**Test.** `crates/cli/tests/cluster/local/oddities.rs::an_early_run_follows_its_load_through_a_relative_socket_in_a_deep_folder` and two
tests in `python/tests/test_sockets.py`, which fail without the fix.

**Cost.** None.

**Review.** With a relative socket in a folder 400 bytes deep, an early Python that had changed its folder still reached the agent. So did `chainload.open` by the long path.
