# E13b. The watcher cannot end a container's first process
Status: fixed

**Found by:** A separate test of the clients, by a model.

**How it showed:** An early load failed under a Python that was process 1. The log said that it was killed, and it waited in the gate for ever.

**Cause:** The kernel drops a SIGKILL that such a process gets from inside its namespace.

**Fix:** As process 1, a reader gives one real-time signal a native handler that exits, and the watcher sends that too. The lease's keeper is not part of this fix.

**Test:** `test_so_is_a_containers_first_process` in `python/tests/test_early_paths.py`.

**Cost:** One signal number and an idle thread, in process 1 only.
