# H39a. A FUSE home whose server has taken a request, and never answers it, still holds `run`
Status: open

**How it showed.** As H39, but the server had read the request. `run` gave up the copy and warned, and then hung in its exec.

**Found by** its fixer, on real processes.

**Cause.** An exec waits for the process's other threads, and the kernel lets no signal end that one's call.

**Fix.** None tried. Writing from a child process would do, but the command would inherit a child that it did not start.

**Test.** `python/tests/test_run_delays.py::test_so_is_one_whose_server_has_taken_the_request`, which is expected to fail.
