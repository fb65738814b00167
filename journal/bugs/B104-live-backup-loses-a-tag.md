# B104. A backup of a live store loses a tag
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** The tag moved between `rsync`'s listing and its copying. In the copy, `resolve`, `tag-history`, `tag --back` and all `gc` failed.

**Cause.** The copy had the new head without its move, and the head was believed.

**Fix.** The highest move at or below the head takes its place. The manual says in which order to copy a store.

**The fix bred two bugs,** which a separate test found. On an rclone mount the head was fresh and the listing was not, so `resolve` gave the version before. And once the last move's file was lost, `gc` deleted the tagged upload.
So on a FUSE mount a head without its move is still an error. So it is to `gc` and `versions`, if the store has that move's mark. The test is `test_mounted_stores.py::test_a_move_that_the_mount_does_not_show_yet_gives_no_old_version`.

**Test.** `python/tests/sources/test_tag_histories.py::test_a_backup_whose_head_is_newer_than_its_moves_has_the_tag`.

**Cost.** If somebody deletes a tag's last move by hand, lookups give its earlier value, with a warning, where they gave an error. A backup can have the very same files.
