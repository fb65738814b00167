# C9. A touched file fails a sound job
Status: fixed

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** With no agent, `run` exits with 65.

**Cause.** Only the agent can clear a file whose time has changed.

**Fix.** With no agent the reader hashes its files, as in [C5a](C5a-change-with-no-agent.md), and times decide nothing.

**Test.** `a_job_that_has_only_touched_a_file_succeeds_with_no_agent`.

**Cost.** That of C5a.
