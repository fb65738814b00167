# E10a. After a swap, a spoilt file ends the program and leaves its engine
Status: fixed

**Found by:** A separate test of the vLLM plug-in, by a model.

**How it showed:** The program died of SIGTERM. Its `EngineCore` and `Worker` still ran 40 s later, with 2.9 GB between them.

**Cause:** A keeper ends only what was started after its model was opened. The engine is older than the new version's lease.

**Fix:** Before the engine gets the new path, `swap` gives the new version a keeper that counts from when the old one's did.

**Test:** `test_a_spoilt_file_ends_an_engine_that_is_older_than_two_swaps` in `python/tests/test_live_swap.py`.

**Cost:** A swap starts one more short-lived process.
