# B4b. Filling a moved store from the old one puts a published URL back
Status: open

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** After `cp -an`, `resolve` of the URL gave the release before.

**Cause.** A URL's moves name no forerunners, as a tag's now do.

**Tried.** Nothing yet. `origins.rs` should use the tags' `Series`.

**Test.** `python/tests/sources/test_refusals.py::test_filling_a_store_from_an_older_one_moves_no_url`.
