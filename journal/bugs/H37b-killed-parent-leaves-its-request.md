# H37b. A Python process that is killed in mid-load leaves its request alive in a child that it forked
Status: fixed

**Closed in 0.3.0.** A child that Python forks hangs up its copy of the connection, and asks afresh if it goes on with the `open`. The test below now passes. A fork by native code that does not exec still keeps its copy. The rest of this file is of 0.2.0.

**How it showed.** A process forked while `open` waited, and was then killed. Its connection to the agent stayed open until the child ended. By reading, the load goes on, and may evict idle versions.

**Found by** the fixer of H37, by reading, and then shown on real processes, with a stand-in for the agent.

**Cause.** The child has a copy of the socket, and a process that is killed shuts nothing down.

**Fix.** None tried. The child could close its copy at the fork, but not after a fork by native code, nor if it is to go on with the `open` itself.

**Test.** `python/tests/test_protocol.py::test_a_load_is_withdrawn_if_its_process_is_killed_and_leaves_a_child`, which is expected to fail.
