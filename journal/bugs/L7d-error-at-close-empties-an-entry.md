# L7d. A write that failed at `close` emptied a good manifest, record or tag
Status: fixed

**How it showed.** The store was a mount that sends a file's bytes when it is closed, and that failed. `publish` and `tag` exited with 0. Cold loads then exited with 65, and `resolve` with 2.

**Found by** a separate review of L7c's fix, on real processes. No release had it.

**Cause.** That fix replaced `object_store`'s write by our own, which renamed the draft while it was open, and never looked at `close`.

**Fix.** The draft is synced, closed and checked, and only then renamed. Read beside the library's, ours now differs in three more ways: a file system without `fsync` is accepted,
the caller syncs the folders, and a draft's number is random, so that a clash costs a retry.

**Test.** `python/tests/sources/test_umasks.py::test_a_write_that_fails_at_close_leaves_the_old_entry`, which fails without the fix.

**Cost.** None.

**Review,** by a separate review. On a mount that fails at `close`, the manifest, record and tag all stayed and the command exited with 1. None of 534 confirmed publishes, nor a tag, was lost in 32 power cuts on ext4 and btrfs, and rclone with `--vfs-write-back=0s` loses a renamed file as often for a plain script, so that is its own fault. Found a regression of the new write: if the disk fails just after the rename and the file system goes read-only, `fsync`'s EROFS is ignored, so `tag` and `publish` exit with 0 and the entry is lost, where the earlier build exited with 77.
