# L5i. An `unpin` was undone by the pin on the other side of a mount
Status: fixed

**How it showed.** The agent had written its pins beneath a disk that was away for seconds, and a later boot with a late mount brought them back. An `unpin` while the disk was away was undone by mounting it.

**Found by.** A separate review of the disk fixes, on real processes.

**Cause.** `unpin` left its lasting note only if a tier was off.

**Fix.** It leaves the note for every version that the agent knows.

**Test.** In `crates/cache/src/tests/remount.rs`: `a_pin_that_was_left_beneath_a_mount_does_not_undo_an_unpin` and `an_unpin_holds_on_either_side_of_a_mount`. Each fails without the fix.

**Cost.** A small file in `--state-dir` for each unpinned version, and 5 s more for `unpin` if that hangs. If the note cannot be written the agent only warns, and the pin can come back as in [L5b](L5b-unpinned-version-is-pinned-again.md).

**Review,** by a separate review. The first script passes, an `unpin` held across mounts, a kill and a reboot, and a later pin by the earlier build overruled the note. With `--state-dir` on the same disk as the tier, the pin still came back in both ways, 3 times of 3 each, where the earlier build kept the `unpin`. If that folder turns read-only, `pin` now fails for a version that was once unpinned, though the pin holds.
These are [L5l](L5l-state-dir-on-the-same-disk.md) and [L5m](L5m-pin-needs-the-state-dir.md).
