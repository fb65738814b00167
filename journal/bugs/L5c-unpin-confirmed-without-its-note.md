# L5c. `unpin` exited with 0 though it could not write its note, and the pin came back
Status: fixed

**How it showed.** With the disk tier off and a `--state-dir` that could not be written, `unpin` only logged a warning. After a reboot with the disk, the version was pinned again.
Likewise `pin` exited with 0 when it could not remove such a note, which undoes the pin if the clock has been set back.

**Cause.** [L5b](L5b-unpinned-version-is-pinned-again.md)'s note was best effort. Nor was it written for a version that the agent did not know, and the folders above it were synced only at the first try.

**Fix.** Both commands take effect, but fail, name the folder, and say to repeat them. An `unpin` that answers "not cached" writes the note too. The folders above are synced each time, as a tier's are.

**Test.** In `crates/cache/src/tests/flags.rs`: `an_unpin_that_cannot_be_noted_fails_and_holds_once_it_is_repeated` and `a_pin_fails_while_the_note_of_an_unpin_cannot_be_removed`, which fail without the fix.
On a real agent with a read-only state folder both commands exited with 1, and held through a reboot once repeated.

**Cost.** Availability: on a node with no disk tier, `unpin` exits with 1 for as long as its state folder cannot be written, or other users can write there, though that node may never have had a disk.
On any node, `pin` does while that folder hangs.

**Review.** On a real agent, the notes' folder was made writable by all, a plain file, and read-only. `unpin` exited with 1 each time. Repeated, it said "not cached" with 66, and held through a reboot with the disk. A second review saw `pin` exit with 1 likewise, and hold through a restart and a reboot once it was repeated.
