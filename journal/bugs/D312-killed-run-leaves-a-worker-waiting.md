# D312. After `run --early` was killed, a failed load left its workers waiting for ever
Status: fixed

**Found by** a separate test of the core, by a model. 0.4.0 has it too.

**How it showed.** SIGKILL to `run` kills only its command. A worker went on waiting in `open`, and kept the lease, after the load had failed.

**Cause.** Only `run` followed the load. Its keeper took over the other checks, but not that one.

**Fix.** If `run` goes before the weights have come, the keeper follows their loads, and ends its descendants if one fails.

**Test.** `test_the_worker_of_a_killed_run_is_ended_only_if_the_load_fails`.

**Cost.** The keeper does not know `--timeout`.
