# H27c. A read of a late file swallowed a handler's `TimeoutError` that had an `errno`
Status: fixed

**How it showed.** The handler raised `TimeoutError(errno.ETIMEDOUT, ...)`, and the read went on waiting.

**Cause.** That wait outlasts the kernel's errors, and knows them by their `errno`.

**Fix.** It passes on every `TimeoutError` but the client's own. A handler's other errors with an `errno` cannot be told from the kernel's.

**Test.** `python/tests/test_processes.py::test_an_alarm_whose_error_has_a_number_ends_a_read`, which hangs without the fix.

**Cost.** None.

**Review.** Its test failed with the fix reverted. Run: a real alarm with each of five errors, during a read and a listing, with the agent running, gone and frozen. All 30 came through.
With no alarm, a read outlasted an agent that froze, died and came back.
