# W11a. A Python lease ended at an exec that found no agent
Status: fixed

**How it showed.** The agent was down when a launcher became its engine, and the engine closed its descriptors. The next agent
evicted the model under it. An agent that is still checking adopted files after 5 s would do the same.

**Cause.** Only the agent could tie the lease to the process.

**Fix.** If it does not answer, a keeper process takes the descriptor, and ends when the engine does.

**Test.** `python/tests/test_open.py::test_a_lease_lasts_through_an_exec_that_finds_no_agent`, which fails without the fix.

**Cost.** In that case only, one idle Python process, and a lease that outlasts its reader by up to 0.2 s.

**First review.** Found and fixed in the review of W11.

**Review.** Tried an exec from a second thread and a SIGKILL of the engine, and the keeper held and ended rightly. An agent that
answered but could not see the process lost the lease: W11b.
