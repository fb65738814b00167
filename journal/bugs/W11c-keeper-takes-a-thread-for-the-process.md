# W11c. After an exec, a Python lease ended with the engine's first thread
Status: fixed

**How it showed.** The agent was in a container of its own. The engine closed its descriptors, and its `main` called `pthread_exit`. `evict` then took the model from its other threads.

**Cause.** W11a's keeper took the state `Z` for the end of the process, but it is only that of the first thread.

**Fix.** It also counts the threads, as the agent does.

**Test.** `python/tests/test_open.py::test_a_lease_lasts_through_an_exec_that_the_agent_cannot_see[first thread ends]`, which fails without the fix.

**Cost.** None.

**Review.** Found and fixed in the review of W11b. Another person let a C engine with `) Z ` in its name end its first thread, then pass from thread to thread 3,000
times, or exec from a second thread. `evict` was refused throughout, and obeyed once the engine was an unreaped zombie.
