# L5e. The copies and pins on a disk that was mounted late stayed unknown until a restart
Status: fixed

**How it showed.** They were not served, and not counted against the cap. Since [L5d](L5d-disk-folder-replaced.md), a disk that was unmounted and mounted again would have ended the same way.

**Found by.** Its fixer, by reading.

**Cause.** The disk was listed only at start.

**Fix.** It is listed whenever the tier's folder has changed (`cache/src/recovery/remount.rs`). A pin that a note of an `unpin` overrules is removed, as at start.

**Test.** In `crates/cache/src/tests/review.rs`: `the_copies_and_pins_of_a_disk_that_is_mounted_late_are_taken_up_and_charged`, which fails without the fix, and `a_disk_that_is_mounted_late_brings_back_no_pin_that_was_undone`.

**Cost.** An `unpin` (until [L5i](L5i-unpin-undone-across-a-mount.md)) or [`evict`](L5k-evict-misses-an-unmounted-disk.md) that comes while the disk is not mounted reaches only the file system beneath, so the mount undoes it, where the next restart did.

**Review,** by a separate review. A disk that is mounted late under an idle agent is taken up. Mounted during a load of a version that it held, it had that whole copy deleted, or another staged one if that was pinned, 3 times of 3, where the earlier build kept both. A reader that was already waiting with storage down did not see the disk, and an earlier copy of the folder that was mounted over it was taken for whole.

These are [L5g](L5g-old-folder-is-believed-of-the-new.md) and [L5j](L5j-waiting-reader-misses-a-late-disk.md).
