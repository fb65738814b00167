# E161a. A job that lists its model again just after a logout finds no files
Status: open

**How it showed.** Found by a separate test of this release's fixes. The first fix of [E161](E161-logout-ends-a-job.md) let any job go on, and one succeeded on 0 of 3 shards. That is closed. What remains: the weights had been opened on that node, by this task, another, or the agent; the job lists or probes the directory before it is back; it takes the error for no files; and it ends later, with 0.

**Cause.** The directory is missing from the logout until it has been loaded again, and nothing records a failed lookup.

**Fix.** None yet. Stopping every such job, as 0.4.0 did, lets any `ssh` to its node end it. [The design](../own-agents.md#a-logout) has the other options. `loginctl enable-linger` or `RemoveIPC=no` prevents the deletion.

**Test.** `python/tests/sources/test_own_agents.py`, `test_a_job_that_looks_again_while_its_model_is_away_fails`, which is expected to fail.

**Cost.** None.
