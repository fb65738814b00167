# H39a. A FUSE home whose server has taken a request, and never answers it, still holds `run`
Status: fixed

**How it showed.** As H39, but the server had read the request. `run` gave up the copy and warned, and then hung in its exec.

**Found by** its fixer, on real processes.

**Cause.** An exec waits for the process's other threads, and so does an exit. The kernel lets no signal end that one's call.

**Fix.** `run` no longer becomes its command, so the command would not inherit a child. A process of its own, `cache-copier`, now makes the copy, and is left behind if it hangs.
It has no lease and none of the caller's descriptors but folders ([H39d](H39d-cache-is-not-copied-through-a-descriptor.md)). It asks `run` before each step, so it discards its draft once that has gone. Where no helper can start, as without `/proc`, a thread still does the work.

**Test.** `python/tests/test_run_delays.py::test_so_is_one_whose_server_has_taken_the_request`.

**Cost.** One process for each copy, and a round trip on a socket for each of its steps. That was not timed.
