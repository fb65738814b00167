# E161a. A job that lists its model again just after a logout finds no files
Status: fixed

**How it showed.** Found by a separate test of this release's fixes. The first fix of [E161](E161-logout-ends-a-job.md) let any job go on, and one succeeded on 0 of 3 shards. The second let a job go on only if its weights had been opened. But the agent opens every leased file, so a job that had opened nothing found no shards and still ended with 0.

**Cause.** The directory is missing from the logout until it has been loaded again, and nothing records a failed lookup.

**Fix.** Both fixes are undone: a job whose files are deleted is stopped with 65, as in 0.4.0. No release had this bug.

**Test.** `python/tests/sources/test_own_agents.py`, `test_a_job_that_a_logout_may_have_left_with_no_weights_fails`.

**Cost.** E161 is open again.
