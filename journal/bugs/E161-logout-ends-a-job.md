# E161. A logout ended a job
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. With `RemoveIPC=yes`, an `ssh` to the node and back emptied the user's `/dev/shm`. The job was stopped with 65, though it had read its model long before.

**Cause.** A deleted version counts as spoilt.

**Fix.** When the whole folder of a job's agent goes, and the weights have been opened, the command goes on, and `run` starts an agent and loads its versions at the same paths. The loss of single files is still fatal. See [the design](../own-agents.md).

**Test.** `python/tests/sources/test_own_agents.py`: `test_a_logout_ends_no_job_and_its_model_comes_back`, `test_a_job_that_a_logout_may_have_left_with_no_weights_fails` and `test_a_job_that_loses_one_file_is_still_stopped`.

**Cost.** A job that has not opened its weights yet, or that ends before they are back, still exits with 65, and is told why. So does a `run` with no `--job`. A job watches each weights file with inotify. [E161a](E161a-second-look-after-a-logout.md) is open. Leases that the command took for itself still end their readers.
