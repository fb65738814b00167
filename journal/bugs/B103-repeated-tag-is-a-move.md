# B103. Tagging the version that a tag names adds a move
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A job that tagged each minute left 1,440 moves a day, which every reader of the history had to pass.

**Cause.** `tag` did not look at the last move.

**Fix.** It writes that move and the head again, with the same bytes, which syncs them and lets a wider umask open them. It still adds a move if a number is taken and has none, so that a late request changes nothing, and on a FUSE mount, whose view may be stale.

**Test.** `python/tests/sources/test_tag_histories.py::test_tagging_the_same_version_again_adds_no_file` and the one after it, and `test_mounted_stores.py::test_a_tag_that_only_seems_to_name_the_version_already_is_moved`.
