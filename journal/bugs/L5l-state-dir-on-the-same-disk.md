# L5l. An `unpin` is undone by a mount that also hides `--state-dir`
Status: fixed

**How it showed.** `--state-dir` had been put on the disk tier's disk, which was unmounted for seconds. An `unpin` while it was away was undone by mounting it. One after its return was undone by a later boot with a late mount.
This came with [L5d](L5d-disk-folder-replaced.md) and [L5e](L5e-late-disk-is-not-taken-up.md).

**Found by.** A separate review of the disk fixes, on real processes.

**Cause.** [The note](L5i-unpin-undone-across-a-mount.md) lands on the same side of the mount as the pin that was removed, so it is hidden whenever the other pin shows.

**Fix.** Once the agent has seen the disk tier's folder change, which takes a second, `unpin` leaves a note in memory too. That ends with a reboot, so a pin on the other side can still come back after one.

**Test.** In `crates/cache/src/tests/remount.rs`: `an_unpin_holds_when_a_mount_hides_its_note` fails without the fix. `an_unpin_holds_when_a_mount_hides_its_note_after_a_reboot` is expected to fail.

**Cost.** An empty file in each memory tier for each such `unpin`.

**Review,** by a separate review. In 25 orders of pins, unpins, mounts, kills and reboots on ext4, 22 of them with `--state-dir` on the tier's disk, no confirmed pin was lost, and an `unpin` came undone only after a reboot or when it came at once after the unmount. In that last case a second `unpin` 3 s later did not help either while the disk was still away, 3 times of 3, so it must be repeated after the mount.

**After the review.** The agent also remembers each `unpin` itself. So one holds that comes at once after the unmount, or before a late mount, if the same agent sees the disk mounted.
`and_when_the_agent_has_yet_to_see_that_the_disk_is_away` fails without that.

**Left open in 0.2.0,** if the agent restarts before the mount, or the node reboots. An `unpin` with the disk mounted left the names, sizes and times beneath it as they were. So an agent that boots without the disk sees just what it would see of a pin in force, and no rule can tell the two apart.

**Tried, and not kept.** At a mount, the agent dropped each pin that was older than a note that had just come into sight. That did not end the undone pin, which the boot had written anew.
And with the clock set back an hour it dropped a pin that had been confirmed since the boot, because that `pin` could not reach the hidden note. A lost pin is worse.

**Review,** by a separate review. With `--state-dir` on the tier's disk, an `unpin` at once after the unmount, or before a late mount, held through the mount and a reboot, where the earlier build undid it. A pin made after it held too. Loads, pins and evictions ran through 64 unmounts and 74 power cuts of ext4 with no confirmed pin or copy lost.

**Closed** with [pins in one file](../pins-in-one-file.md). A spare copy of the list lies off that disk, and the later of the two counts. The expected failure passes, and `what_is_confirmed_while_the_disk_is_not_mounted_outlasts_the_mount` uses a real mount.
