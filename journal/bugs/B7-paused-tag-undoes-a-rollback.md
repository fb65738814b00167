# B7. A paused `tag` undoes a later rollback by 0.2.0 or by hand
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** Readers saw the bad version, the good one, and the bad one again.

**Cause.** The head was written last, whatever it had become.

**Fix.** It is read again first, and one that was written by hand stays. [B7a](B7a-head-write-undoes-a-rollback.md) is what is left.

**Test.** `python/tests/sources/test_tag_histories.py::test_a_paused_tag_leaves_a_later_rollback_by_hand`.

**Cost.** One more read.
