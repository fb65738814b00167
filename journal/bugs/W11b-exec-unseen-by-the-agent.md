# W11b. A Python lease ended at an exec if the agent was in a container of its own
Status: fixed

**How it showed.** A launcher became its engine, which closed its descriptors. The agent then evicted the model under it.

**Cause.** An agent that cannot see the process ties nothing to it, and says `unseen`. The package did not look at that.

**Fix.** It then leaves W11a's keeper.

**Test.** `python/tests/test_open.py::test_a_lease_lasts_through_an_exec_that_the_agent_cannot_see`, which fails without the fix.

**Cost.** One idle Python process for each lease that passes through such an exec.

**Review.** Found and fixed in the review of W11a. A second review let the launcher become a C program whose first thread ends, which lost the lease: [W11c](W11c-keeper-takes-a-thread-for-the-process.md).
