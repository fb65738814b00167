# E161. A logout ends a job
Status: open

**How it showed.** Found by a separate test of 0.4.0. With `RemoveIPC=yes`, an `ssh` to the node and back emptied the user's `/dev/shm`. The job was stopped with 65, though it had read its model long before.

**Cause.** A deleted version counts as spoilt.

**Fix.** None yet. `run` names the cause, and `loginctl enable-linger` or `RemoveIPC=no` prevents it. We let the job go on and loaded its model again, and undid that, since a job could then [succeed on no weights](E161a-second-look-after-a-logout.md). See [the design](../own-agents.md#a-logout).

**Test.** `python/tests/sources/test_own_agents.py`, `test_a_logout_ends_no_job_that_has_read_its_model`, which is expected to fail.

**Cost.** None.
