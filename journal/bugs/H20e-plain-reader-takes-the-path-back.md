# H20e. A reader that was given a version's copy in RAM moves its path back from the accelerator
Status: fixed

**How it showed.** `run A --with x=X` was given A's copy in RAM, and waited for X. Meanwhile `--tier accel` moved A up. When X arrived, A's path went back to RAM, under the other reader.
If A is pinned, the copy in the accelerator is then dropped; before [H20d](H20d-killed-before-the-link.md) the path was lost instead. The bytes are right throughout, and the version stays whole.
If A is not pinned, the copy in RAM goes when its readers have ended, and there is no path until the next `run`.

**Found by.** A separate review of admission, on real processes.

**Cause.** A reader's versions are all looked at and shown again once the last has arrived, and the path moves to whichever whole copy was shown last.

**Fix.** Before each look, a plain reader of a whole copy in RAM claims, checks and leases the whole one in the accelerator instead, if the path leads there. It keeps its own meanwhile, and takes that if the other fails.

**Test.** `crates/cli/tests/cluster/tiers.rs::a_reader_that_waited_for_another_version_follows_its_own_to_the_accelerator`, which fails without the fix.
On real processes, pinned or not and early or not, the path now stayed in the accelerator, also with kills, and if that copy had rotted or lost a file. The build before took it back.
The first script no longer shows the bug on either build, since it relied on [a change that was undone](P24-reader-waits-for-a-prefetchs-move.md).

**Cost.** If the copy in the accelerator was spoilt by `chown -R` meanwhile, the reader is served from RAM, but an unpinned version then leaves memory when it ends. Before, the spoilt copy stayed until the next `run`, which failed.
Two drafts lost even a pinned version: one followed the path to a deleted copy, and one did not fall back.

**Left open in 0.2.0.** By reading: if the whole move happens while the reader's own copy is being checked, the path still goes back.
`crates/cache/src/tests/pinned_path.rs::a_plain_reader_that_came_first_does_not_take_its_path_back_from_the_accelerator` plays that order, and is expected to fail.
Two cases with a damaged copy in the accelerator have no test, and no fix was tried. One is in the review. In the other, the waiting reader is killed before its other version arrives, and the damaged copy displaces the sound, pinned one in RAM (3 of 3, also before this fix).

**Review,** by a separate review. In 84 trials that damaged, filled, unmounted or evicted a copy under a waiting reader, and 78 rounds with kills, rivals, early and Python readers, none got wrong bytes, lost its lease or hung; four failed on a read-only tier, as on the earlier build. But if the accelerator's copy is damaged, and the reader or the agent is killed while that is being mended, a pinned version stays whole in RAM and has no path until the next `run`: 9 times of 15, against none before. The earlier build did the same, 3 times of 3, when a `--tier accel` reader began the mending.

**Closed** with [pins in one file](../pins-in-one-file.md). `Fill::show` leaves the path on a whole copy in the accelerator, unless this reader has tried that one, and the reader follows it up. The expected failure passes unchanged. A separate review tried the two cases that need a damaged copy and a kill, and both remain.
One is now [H20f](H20f-damaged-copy-takes-the-path-along.md). In the other, damage that nobody has noticed still displaces the sound copy (6 of 6), as if the only copy had been damaged. The next `run` mended it each time.

**What it left.** The lost path was [H20f](H20f-damaged-copy-takes-the-path-along.md), which is fixed. Unnoticed damage to the copy that is kept breaks no promise: a version is promised one copy, and that is verified and mended before a reader gets it (promise 50).
