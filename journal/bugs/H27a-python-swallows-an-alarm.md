# H27a. Python's client took a signal handler's `TimeoutError` for its own
Status: fixed

**How it showed.** An alarm did not end the wait for a late file. In `open`, it became a `TypeError`.

**Cause.** Any `TimeoutError` during a read of the socket counted as the deadline.

**Fix.** It counts only once the deadline has passed.

**Test.** `python/tests/test_processes.py::test_an_alarm_can_end_a_wait`, which fails without the fix.

**Cost.** None.

**Review.** None yet.
