# L7h. `publish` and `tag` were confirmed on a file system that had failed
Status: fixed

**How it showed.** The store's disk failed between an entry's rename and its folder's sync, and another writer met the error first. The command exited with 0, and after a remount the entry was gone: 7 of 7 times on ext4 and btrfs.

**Found by** a separate review of L7d's fix, on real processes. No release had it.

**Cause.** Our sync took `EROFS` for "nothing to sync". Until L7c, the library's write had synced the folder too, and passed on every error.

**Fix.** `EROFS` is an error. A mount that is merely read-only does not give it.

**Test.** `python/tests/sources/test_umasks.py::test_nothing_is_confirmed_on_a_file_system_that_has_failed`, which fails without the fix.

**Cost.** None.

**Review,** by a separate review. `publish`, `tag` and a load worked with the version on each of 21 kinds of read-only mount inside a directory store, as before: ext2, ext3, ext4, xfs and btrfs (the last three also remounted), a btrfs snapshot, squashfs, erofs, overlay, tmpfs, a bind mount and three FUSE file systems. NFS and SMB were not tried, and the failing disk was not staged again.
