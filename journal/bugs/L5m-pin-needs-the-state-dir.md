# L5m. `pin` fails on a read-only `--state-dir` if the version was ever unpinned
Status: fixed

**How it showed.** After a `pin` and an `unpin`, the state folder turned read-only. `pin` then exited 1 each time, though every tier was sound and the pin held through a reboot.

**Found by.** A separate review of the disk fixes, on real processes.

**Cause.** Since [L5i](L5i-unpin-undone-across-a-mount.md) every `unpin` leaves a note, and `pin` fails if it cannot remove that.

**Fix.** None.

**Test.** In `crates/cache/src/tests/remount.rs`: `a_pin_that_reaches_every_tier_needs_no_state_folder`, expected to fail.

**Cost.** None.

**Tried, and undone.** `pin` passed over a note that it could not remove, if the pin was later in every tier that was on. The review below is of that. A disk that was away still had the pin from before the `unpin`,
so after a reboot the note undid a confirmed pin. The agent cannot know that a disk is away, and a lost pin is worse than a failed command. `a_pin_fails_while_the_note_of_an_unpin_cannot_be_removed` again demands the failure, for an older note and a later one.

One part stays, since it only keeps pins: a pin that is written anew keeps the latest time that it has had. `and_outlasts_that_note_if_the_clock_is_set_back_and_every_tier_is_written_anew` fails without that.

**Review,** by a separate review. With `--state-dir` read-only, a pin held through reboots, two rollbacks, a clock set back an hour and the deletion of its file on disk. But if the disk had been away for the `unpin` and the `pin`, and came back with a restart, the next reboot lost the confirmed pin, 3 times of 3. By reading, the changed test is narrower, as intended: it demands the failure only for a later note, and no longer covers a note that is older than the pin.

**Review,** by a separate review. By reading, the test of a note that cannot be removed is stricter again, since it covers an older note too, and the expected failure matches the very error. The test of a clock that is set back now ignores the result of `pin`, as it must, and still demands that the pin holds.

**Closed** with [pins in one file](../pins-in-one-file.md). By a change of rule: a `pin` that cannot write the list still fails, but is now not made. `a_pin_or_unpin_that_cannot_be_written_fails_and_changes_nothing` replaces the expected failure.
