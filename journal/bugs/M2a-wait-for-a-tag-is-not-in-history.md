# M2a. A server that waits for its tag is not in `history`
Status: open

**Found by** a separate test of the fleet's commands, by a model.

**How it showed.** With the store down, `history` lists no such server.

**Cause.** A record is of an exact version, and there is none yet.

**Tried.** Nothing. A record would need to hold a tag in place of a version, which its readers must first learn.

**Test.** `python/tests/test_history.py::test_history_shows_a_server_that_waits_for_its_tag`.
