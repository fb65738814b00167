# B104. A backup of a live store loses a tag
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** The tag moved between `rsync`'s listing and its copying. In the copy, `resolve`, `tag-history`, `tag --back` and all `gc` failed.

**Cause.** The copy had the new head without its move, and the head was believed.

**Fix.** The highest move at or below the head takes its place. The manual says in which order to copy a store.

**Test.** `python/tests/sources/test_tag_histories.py::test_a_backup_whose_head_is_newer_than_its_moves_has_the_tag`.

**Cost.** If somebody deletes a tag's last move by hand, it has its earlier value, where it gave an error.
