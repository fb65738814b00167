# B4b. Filling a moved store from the old one puts a published URL back
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** After `cp -an`, `resolve` of the URL gave the release before.

**Cause.** A URL's moves name no forerunners, as a tag's now do.

**Fix.** Tags and URLs share one format of move and one rule for which moves count, in `moves/`. The numbers are white space, so 55530738 still reads the files.

**Test.** `python/tests/sources/test_refusals.py::test_filling_a_store_from_an_older_one_moves_no_url`.
