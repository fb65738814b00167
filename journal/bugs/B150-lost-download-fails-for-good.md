# B150. A download that had lost a file failed for good
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. After a purge of scratch space, or the deletion of one model's folder, each `run` exited with 65, and told the user to repair storage.

**Cause.** The name was still published, so nothing downloaded it.

**Fix.** When a load from the user's own store finds files gone, `run` fetches just those from the same commit, into the same place, and tries once more. Several take turns by a claim.

**Test.** `python/tests/sources/test_hub_conventions.py`, `test_what_a_purge_has_taken_is_fetched_again_once`.

**Cost.** None for a sound copy. A fleet's store is not mended so.
