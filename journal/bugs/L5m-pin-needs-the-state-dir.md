# L5m. `pin` fails on a read-only `--state-dir` if the version was ever unpinned
Status: open

**How it showed.** After a `pin` and an `unpin`, the state folder turned read-only. `pin` then exited 1 each time, though every tier was sound and the pin held through a reboot.

**Found by.** A tester of the disk fixes, on real processes.

**Cause.** Since [L5i](L5i-unpin-undone-across-a-mount.md) every `unpin` leaves a note, and `pin` fails if it cannot remove that.

**Fix.** None. `pin` could pass over a note that is older. But pins are written anew when a tier lacks them, so after the clock is set back the note could undo a confirmed pin.
`a_pin_fails_while_the_note_of_an_unpin_cannot_be_removed` demands the failure.

**Test.** In `crates/cache/src/tests/remount.rs`: `a_pin_that_reaches_every_tier_needs_no_state_folder`, expected to fail.

**Cost.** None.
