# F15a. A rollback to 0.2.0 loses an `unpin` before a reboot
Status: open

**Found by** a separate test of the known limits, by a model.

**How it showed.** A version that 0.2.0 unpinned is pinned again if the node reboots before the next upgrade. 0.2.0 also evicted the version of a running pod's volume.

**Cause.** 0.2.0 notes an `unpin` only in memory, and sees only a lease that is a lock.

**Fix.** The volume is mended: its guard holds the lock for as long as the lease lasts. The script that showed it had begun to pass only because the guard killed the container after the eviction.

For the `unpin` no safe fix exists. On a node with no disk tier, the reboot leaves no trace of it. With one, the only trace is that a file is missing, which a torn backup or an interrupted `rm` leaves too.
The stamp's inode could rule out the backup, but not the `rm`, so that was dropped on paper: a guess must not end a pin.

**Test.** `a_volumes_lease_is_a_lock_too_which_is_all_that_0_2_0_sees`. `a_rollback_to_0_2_0_finds_the_pins_and_its_unpin_holds` is expected to fail with a reboot.

**Cost.** Unpublishing a volume waits up to 5 s for a guard that is paused.
