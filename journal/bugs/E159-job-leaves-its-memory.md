# E159. A job that ended in an ordinary way left its model in memory
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. A `tee` or a pool of workers outlived the command by milliseconds, or `scancel` came during the load. A new test found a third way: under `--on-change`, the command ended just as a version was taken.

**Cause.** `run` left the clearing to processes that the scheduler was about to kill, and died of SIGTERM before the command with no handler. In the third, a lease lay unread in a socket of `run`'s own.

**Fix.** A job's `run` waits up to 15 s for its leases to end. A signal before the command makes it exec itself as the job's end, and then die of that signal. It closes that socket.

**Test.** `python/tests/sources/test_own_agents.py`: `test_a_job_whose_child_outlives_the_command_leaves_nothing`, `test_a_job_that_is_cancelled_while_it_loads_leaves_nothing` and `test_a_job_follows_its_tag_after_its_agent_was_killed`.

**Cost.** A job's command that leaves a daemon returns 15 s later. If the scheduler then kills that daemon, the memory stays, as after any SIGKILL.
