# M2. A server that waits for its tag is in no status or metric
Status: fixed

**Found by** a separate test of the fleet's commands, by a model.

**How it showed.** With the store down, `run NAME:TAG` timed out, and nothing showed it.

**Cause.** Only a failed listing was noted as trouble with storage.

**Fix.** A failed lookup of a tag is too.

**Test.** `python/tests/test_history.py::test_status_shows_why_a_tag_is_waited_for`.

**Cost.** None.
