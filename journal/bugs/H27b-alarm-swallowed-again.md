# H27b. Python's client swallowed a signal handler's error again
Status: fixed

**How it showed.** [H27a](H27a-python-swallows-an-alarm.md)'s test hung. A handler's `TimeoutError` was also lost if the socket's own was due, and its `InterruptedError` was taken for a bad socket.

**Cause.** [H7f](H7f-python-waits-for-a-killed-agent.md)'s fix took any `TimeoutError` for the time to look for a successor. The two were written side by side, and each passed alone.

**Fix.** A timeout is the socket's only if it is due, and has the socket's words. Any other `OSError` is the socket's only if it has an `errno`.

**Test.** H27a's, and `python/tests/test_processes.py::test_no_error_of_a_handler_passes_for_the_sockets`, which fail without the fix.

**Cost.** None.

**Review.** All four cases of its two tests failed with the fix reverted. Run: a real alarm with each of seven errors, during `open` with and without a timeout, `open` with no agent, and a read.
One of the 28 was swallowed: [H27c](H27c-alarm-with-a-number.md).
