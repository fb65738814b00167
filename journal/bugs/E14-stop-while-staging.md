# E14. SIGTERM during staging cuts requests short
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** A request got 148 of its 8,000 tokens, and the server said that a swap had failed. None had begun.

**Cause:** Any failed call to the engine counted as mixed weights, and an engine that is ending takes no calls.

**Fix:** A failed call to stage a version is only a failed try.

**Test:** `test_an_engine_that_ends_while_a_version_is_staged_finishes_its_requests` in `python/tests/test_following.py`.

**Cost:** None.
