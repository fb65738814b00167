# L5g. What was known of the disk tier's old folder was believed of the new one
Status: fixed

**How it showed.** A disk that was mounted during a load lost its whole copy of that version, or another staged one. After an unmount and a mount, or with an earlier copy of the folder mounted over it,
a copy that was mostly holes was "staged", even after a reboot. Both came with [L5d](L5d-disk-folder-replaced.md), [L5e](L5e-late-disk-is-not-taken-up.md) and [H6b](H6b-xfs-passes-the-cap.md).

**Found by.** A separate review of the disk fixes, on real processes.

**Cause.** The ledger kept its copies when the folder changed. They were charged beside those that it found, and taken for any that had the same name.

**Fix.** A path on disk knows which folder it was meant for. Once that has changed, its copy confirms nothing, writes nothing, and leaves the ledger with no file removed.
When all have left, the new folder is read as at a start (`cache/src/recovery/remount.rs`). Nothing is placed or evicted there before.

**Test.** In `crates/cache/src/tests/remount.rs`: `a_disk_that_is_mounted_during_a_load_keeps_its_copies`, `what_was_staged_beneath_a_mount_is_not_believed_of_the_disk`
and `a_whole_copy_is_not_spoilt_by_what_was_begun_beneath_its_mount`. Each fails without the fix.

**Cost.** A prefetch to disk that is under way at the change starts again, or fails. A version that is loading then reaches the disk only once it is whole.
If a write hangs on the old disk, the new one is not used until that ends, and prefetches to it fail after 20 s.

**Review,** by a separate review. The first scripts pass, and loads, prefetches, pins and evictions ran through 57 unmounts and 40 power cuts of ext4 on a loop device with no wrong byte and no confirmed copy or pin lost. When the old disk froze under a backup and another was mounted over it a second later, nothing reached the new one and neither `status` nor the log said so, 3 times of 3. A restore that lost its disk for 3 s finished with storage down, but reported sound chunks as rotten.
The silence is [L5n](L5n-silence-while-the-old-disk-hangs.md). The chunks of a folder that has changed are no longer called rotten: `the_chunks_of_a_disk_that_was_unmounted_are_not_called_rotten` fails without that.

**Left open in 0.2.0.** A prefetch to disk that is under way at the change can fail, where it should start again.
`crates/cache/src/tests/remount.rs::a_prefetch_to_disk_outlasts_a_mount` is expected to fail.

**Closed** with [pins in one file](../pins-in-one-file.md). A prefetch whose disk has changed asks to be admitted again. The expected failure demanded that a copy on the old disk be confirmed, which would be untrue. `a_prefetch_to_disk_begins_again_on_a_disk_that_is_mounted_meanwhile` replaces it, on real processes.
