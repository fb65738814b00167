# H27a. Python's client took a signal handler's `TimeoutError` for its own
Status: fixed

**How it showed.** An alarm did not end the wait for a late file. In `open`, it became a `TypeError`.

**Cause.** Any `TimeoutError` during a read of the socket counted as the deadline.

**Fix.** It counts only once the deadline has passed.

**Test.** `python/tests/test_processes.py::test_an_alarm_can_end_a_wait`, which fails without the fix.

**Cost.** None.

**Review.** Its test hung with the fix reverted, and also as it stood, since H7f's fix had undone this one: [H27b](H27b-alarm-swallowed-again.md). A handler's `TimeoutError` with the socket's own words now ends a wait too.
