# M2a. A server that waits for its tag is not in `history`
Status: fixed

**Found by** a separate test of the fleet's commands, by a model.

**How it showed.** With the store down, `history` lists no such server.

**Cause.** A record is of an exact version, and there is none yet.

**Fix.** `history/lookups.rs` joins a reader's tries into one record, under a digest of zeros, which 55530738 can read too. The load that follows takes the record over, so its wait is whole. Short digests had the same gap.
A record that holds a tag was the other option, but every reader of the stored file and of the survey would have had to learn it.

**Test.** `python/tests/test_history.py::test_history_shows_a_server_that_waits_for_its_tag`, and the one in `lookups.rs`.

A separate test of the fix, by a model, found that it missed one slow answer, and lost a wait in a restart. Both are mended.
