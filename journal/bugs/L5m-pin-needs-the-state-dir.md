# L5m. `pin` fails on a read-only `--state-dir` if the version was ever unpinned
Status: fixed

**How it showed.** After a `pin` and an `unpin`, the state folder turned read-only. `pin` then exited 1 each time, though every tier was sound and the pin held through a reboot.

**Found by.** A tester of the disk fixes, on real processes.

**Cause.** Since [L5i](L5i-unpin-undone-across-a-mount.md) every `unpin` leaves a note, and `pin` fails if it cannot remove that.

**Fix.** `pin` passes over a note that it can read but not remove, if the pin is later in every tier that is on. By itself that could lose the pin: it was written anew with the time of day, which may have been set back.
So a pin now keeps the latest time that it has had, across tiers and restarts.

**Test.** In `crates/cache/src/tests/remount.rs`: `a_pin_that_reaches_every_tier_needs_no_state_folder` fails without the first part, and `and_outlasts_that_note_if_the_clock_is_set_back_and_every_tier_is_written_anew` without the second.
A test of [L5c](L5c-unpin-confirmed-without-its-note.md) demanded the failure for any note. As `a_pin_fails_while_a_later_note_of_an_unpin_cannot_be_removed`, it demands it for one that is later than the pin.

**Cost.** A start looks at each pin once more. `pin` still fails if the note cannot be read, or if the clock has been set back to before it.

**Review,** by a tester. With `--state-dir` read-only, a pin held through reboots, two rollbacks, a clock set back an hour and the deletion of its file on disk. But if the disk had been away for the `unpin` and the `pin`, and came back with a restart, the next reboot lost the confirmed pin, 3 times of 3. By reading, the changed test is narrower, as intended: it demands the failure only for a later note, and no longer covers a note that is older than the pin.
