# W11g. A Python lease ends if native code execs a program that closes its descriptors
Status: fixed

**Closed in 0.3.0.** `open` starts [a keeper](../staying-run.md#python) that holds the lock until `close`, or the process's end. The test below now passes. The rest of this file is of 0.2.0.

**How it showed.** A program opened a model, and called `execl` through `ctypes`. Once the new program had closed every descriptor, the model could be evicted. `posix.execv` does the same.

**Cause.** An exec ends [W11d](W11d-python-daemon-loses-its-lease.md)'s mapping, and only the functions of `os` tell the agent first.

**Fix.** None. Use `os.exec`, or `run`.

**Attempts.** These were built, and run on real processes. Each kept the lease in the case above. None did if the program forked before its exec, and each harmed readers that never exec natively.

| attempt | what came of it |
| --- | --- |
| `open` has the agent tie the lease to its process. `close` sends a new request that unties it, from a thread that keeps trying. | After a rollback of the agent, a closed model stayed leased, and the same process's next `open` waited for that room until its timeout. A model that was closed while the agent was away stayed leased for the life of the program that `os.exec` then started. `close` waited its full 2 s for a frozen agent. An agent that could not see the reader still lost the lease. |
| The same, with ties that earlier builds ignore. | A rollback was safe, but the same wait came with the next upgrade. The rest was as before. |
| `open` starts [W11a](W11a-exec-with-the-agent-away.md)'s keeper for every lease, with a lock of its own that `close` undoes. | It needs no agent. But a lease outlasted its reader, so `evict` was refused just after a plain program had exited. And every `open` starts a Python, which stays. |

**Test.** `python/tests/test_processes.py::test_a_lease_lasts_through_a_native_exec_whose_program_closes_its_descriptors`, which is expected to fail.

**Cost.** None.

**Review.** None yet.
