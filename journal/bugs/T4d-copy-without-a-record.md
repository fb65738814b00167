# T4d. A disk copy whose record was gone or spoilt stayed "staged", and the next start deleted it
Status: fixed

**How it showed.** With `record` deleted, `status` and `ls` still counted the copy, and each new `prefetch --tier disk` failed. With it zeroed, the prefetch exited with 0. After a reboot the version was gone.

**Found by.** A separate review of the cache, on real processes.

**Cause.** The record was read only at start.

**Fix.** Each [check of a copy](L5d-disk-folder-replaced.md) reads it. A copy with no usable record is not "on disk" until a sync has written one, which begins within a second. Its chunks are kept.

**Test.** In `crates/cache/src/tests/review.rs`: `a_record_that_is_deleted_or_spoilt_is_written_again_with_or_without_a_prefetch` and `a_copy_is_not_on_disk_while_it_has_no_record`. Each fails without the fix.

**Cost.** Each copy's record is read from the device once a minute, so the disk never sleeps, and from the page cache every 5 s during a rollout. That is 10 MB for a version of 640 GB.
A reboot that comes before the next check still loses the copy.

**Review,** by a separate review. The first script passes. Records were deleted in 23 rounds of a random load with power cuts, and every copy that was listed as on disk afterwards loaded with storage down. A record that was deleted just before the disk froze was written again after the thaw.

**Left open in 0.2.0.** A copy whose record is lost within a minute of the agent stopping, or while it is down, is deleted at the next start.
`crates/cache/src/tests/review.rs::a_copy_outlasts_a_reboot_straight_after_its_record_is_deleted` is expected to fail.

**Closed** with [pins in one file](../pins-in-one-file.md). A start keeps such a copy, and the next request for its version supplies the manifest (`recovery/strays.rs`). An evicted copy loses its marks too, which tells the two apart. The expected failure passes unchanged. Until that request, `ls` does not show the copy.
