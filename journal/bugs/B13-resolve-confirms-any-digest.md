# B13. `resolve` confirms any whole digest
Status: fixed

**Found by** a separate test of the manual, by a model.

**How it showed.** It exited with 0 for a version that `gc` had freed.

**Cause.** It asked the store only about short digests.

**Fix.** It reads the record.

**Test.** `python/tests/sources/test_vouching.py::test_resolve_refuses_a_whole_digest_that_is_not_published`.

**Cost.** It needs the store for a whole digest too.
