# H48. The command of `--on-change` outlives its engine
Status: fixed

**Found by** a separate test, by a model.

**How it showed.** An engine ended in mid-swap. After an exit with 0, `run` took its own command for a daemon, and stayed. After any other end it left that command running, with no lease.

**Fix.** `run` follows only while the engine's keeper lives. The command has a process group of its own, which is killed when a pipe from `run` closes.

**Test.** `test_a_change_that_is_under_way_ends_with_the_engine`.

**Cost.** The command cannot ask at a terminal. If the keeper of an engine that has become a daemon is killed, the engine keeps its version, but is no longer followed.
