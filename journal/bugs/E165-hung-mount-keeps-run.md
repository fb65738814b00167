# E165. A hung mount kept `run` beyond its timeout
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. It listed a hung store only for a hint, could not start its command beside a hung Hugging Face cache, and never left a job whose home had hung.

**Cause.** It touched the user's mounts on its main thread, with no bound.

**Fix.** Those steps run on a thread that is waited for only so long. The cache is no longer touched.

**Test.** `python/tests/sources/test_own_agents.py`, `test_a_hung_home_keeps_no_run`, has one such step. The others were shown on a stopped FUSE mount.

**Cost.** None.
