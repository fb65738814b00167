# E161. A logout ended a job
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. With `RemoveIPC=yes`, an `ssh` to the node and back emptied the user's `/dev/shm`. The job was stopped with 65, though it had read its model long before.

**Cause.** A deleted version counts as spoilt.

**Fix.** When an own agent's whole folder goes, the command goes on, and `run` starts an agent and loads its versions at the same paths. The loss of single files is still fatal. See [the design](../own-agents.md).

**Test.** `python/tests/sources/test_own_agents.py`: `test_a_logout_ends_no_job_and_its_model_comes_back` and `test_a_job_that_loses_one_file_is_still_stopped`.

**Cost.** Until the version is back, its whole directory is missing, so a command that opens it just then fails by itself. Leases that the command took for itself still end their readers.
