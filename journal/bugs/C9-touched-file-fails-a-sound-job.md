# C9. A touched file fails a sound job
Status: open

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** With no agent, `run` exits with 65.

**Cause.** Only the agent can clear a file whose time has changed.

**Fix.** None was built. `run` could hash the file itself.

**Test.** `a_job_that_has_only_touched_a_file_succeeds_with_no_agent`, which is expected to fail.

**Cost.** None.
