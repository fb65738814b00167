# L5r. An old `--state-dir`, restored without its times, undid a later pin
Status: fixed

**How it showed.** A version was unpinned, the state folder was backed up, and the version was pinned again. After a restore with `cp -r`, the next agent deleted the pin in every tier.

**Found by.** A separate review of operations, on real processes.

**Cause.** The time of [a note](L5i-unpin-undone-across-a-mount.md) was that of its file.

**Fix.** A note of an `unpin` or an `evict` holds its time. An empty one still goes by its file's, as does one that met a full disk.

**Test.** `crates/cache/src/tests/flags.rs::a_note_that_is_restored_without_its_time_does_not_undo_a_later_pin`, which fails without the fix.

**Cost.** Format: a note takes a block, where it was empty. Earlier builds ignore what it holds.

**Review,** by a separate review. Notes of an `unpin` and of an `evict` that were restored with `cp -r` undid no later pin or prefetch, and an `unpin` held with the state folder full. In 24 orders of upgrade and rollback among three builds, notes in the new format and the old gave the same results; with either, a pin that fe1f93d made after an `unpin` with the disk off was lost at the upgrade. By reading, the changed test is as strict as before, though it now uses an empty note, and so not the new format.

**After the review.** A restored note could still undo a pin that was made again while the disk was away, since the disk came back with the old pin's time. A start or a mount now writes that anew.
`a_pin_that_was_made_again_while_the_disk_was_away_outlasts_a_restored_note`, in `remount.rs`, fails without that. It costs a sync for each such pin. The test of a clock that is set back now has notes in both formats.

**Review,** by a separate review. After the second fix, a pin that was made again while the disk was away outlasted a restored note and a reboot, whether the disk came back at a start, by a mount or by its flag; the earlier build lost it in all three. A later `unpin` held in 6 of 6, and 9 power cuts under load lost no confirmed pin. On a disk that keeps whole seconds only, a pin that is dated in the future is written anew every second.

**What it left.** Nothing. Notes went with [pins in one file](../pins-in-one-file.md), and are now only read, at an upgrade from 0.2.0.
