# H20e. A reader that was given a version's copy in RAM moves its path back from the accelerator
Status: open

**How it showed.** `run A --with x=X` was given A's copy in RAM, and waited for X. Meanwhile `--tier accel` moved A up. When X arrived, A's path went back to RAM, under the other reader.
If A is pinned, the copy in the accelerator is then dropped; before [H20d](H20d-killed-before-the-link.md) the path was lost instead. The bytes are right throughout, and the version stays whole.
If A is not pinned, the copy in RAM goes when its readers have ended, and there is no path until the next `run`.

**Found by.** A tester of admission, on real processes.

**Cause.** A reader's versions are all looked at and shown again once the last has arrived, and the path moves to whichever whole copy was shown last.

**Fix.** None. [The change that let it happen in the other order too](P24-reader-waits-for-a-prefetchs-move.md) was undone. Leaving the path alone would hand this reader a copy that it has neither claimed nor checked.
Admitting it again might work, and has not been tried.

**Test.** `crates/cache/src/tests/pinned_path.rs::a_plain_reader_that_came_first_does_not_take_its_path_back_from_the_accelerator`, expected to fail.

**Cost.** None.
