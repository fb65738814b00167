# E1. After a rollback, a follower answers garbage
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** A tag moved to a checkpoint with one NaN, and back. All 50 later answers named the good version and were token 0 over and over.

**Cause:** A swap emptied the prefix cache's index, but not the KV cache's memory. Attention multiplies a block's unused part by zero, which keeps a
NaN.

**Fix:** Every load into a live engine zeroes the KV cache. Under `--follow` and `--adapters`, each block is also zeroed when it changes hands, since
a version may give NaN for only some prompts.

**Test:** `test_swaps_and_rollbacks_leave_nothing_of_a_bad_version` in `python/tests/engines/test_apart.py`.

**Cost:** One write of the whole KV cache in each swap and each start that takes its weights last, and one of each block that a request gets. Neither
was timed.
