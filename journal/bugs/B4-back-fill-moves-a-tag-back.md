# B4. Filling a moved store from the old one puts a tag back
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** After `cp -an` of the old store into the new, `resolve` gave the old store's last version.

**Cause.** A number was a move's only identity, so the old store's higher moves won.

**Fix.** [A move names the one that it followed](../tag-histories.md).

**Test.** `python/tests/sources/test_tag_histories.py::test_filling_a_store_from_an_older_one_moves_no_tag`, and `test_a_tag_is_always_what_was_last_confirmed`.

**Cost.** `tag` makes three more requests. `resolve` makes none more unless the head is behind.
