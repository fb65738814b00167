# B15. An agent keeps a key that is refused
Status: open

**Found by** a separate test of troubles that other projects report, by a model.

**How it showed.** After a key was revoked and its file rewritten, loads failed for up to five minutes. With a fixed key that has expired, they wait.

**Cause.** `Session` renews only by time, and `ExpiredToken` always counts as passing.

**Tried.** Nothing yet. A denial should end the session's key, at most once in a pause.

**Test.** `python/tests/sources/test_refusals.py::test_a_key_that_is_refused_is_read_again`.
