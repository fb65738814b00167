# E15. A refused swap hides the server from `status`
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** A tag moved from 1,200 shards to 1,201, and the server's line vanished.

**Cause:** Its note named every file, and the agent refused so long a report.

**Fix:** A refusal names five files, and every note is cut at 1,000 characters.

**Test:** `test_a_refusal_that_names_many_files_still_shows_in_status` in `python/tests/test_following.py`.

**Cost:** None.
