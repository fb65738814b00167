# H17. On btrfs, a large disk prefetch fails with "the disk hangs"
Status: fixed

**How it showed.** 750 MB on a sound device of 25 MB/s failed after 21 s.

**Found by** the first reviews, of fe1f93d.

**Cause.** btrfs ignores the range of an `msync`, so the first piece was the whole file.

**Fix.** Pieces of 32 MiB are written out with `sync_file_range`, 20 s each, and one `fsync` follows. Where that call does nothing, as on overlayfs, the `fsync` gets the time of all the pieces.

**Test.** `crates/cli/tests/cluster/local/disks/hangs.rs::a_file_system_that_syncs_only_whole_files_is_not_taken_to_hang`, which fails without the fix.
It imitates btrfs. The first reproduction, on the real one, passes too.

**Cost.** None.

**Review.** The first reproduction passes, and 900 MB were staged on real btrfs at 25 MB/s beside `pin`, `evict` and `unpin`.
