# H20f. A pinned version is whole in RAM, and has no path
Status: fixed

In 0.3.0 [a copy never moves](../copies-never-move.md). Within a second, the agent verifies a pinned version that has no path, and shows it again. The test now runs that step, and passes. What follows is from before that.

**How it shows.** A pinned version moves to the accelerator while a reader keeps its copy in RAM. Root damages the new copy, and the agent is killed while that is being mended.
The version stays whole in RAM, but its path is gone until the next `run`: 4 of 6 trials on real processes. That `run` got the right bytes each time.

**Found by.** The review of [H20e](H20e-plain-reader-takes-the-path-back.md), and again by that of [pins in one file](../pins-in-one-file.md).

**Cause.** The path leads to the damaged copy, and goes with it once the whole one makes it useless. Only a load makes a path.

**Tried.** Nothing. The other copy must be verified before it is shown, and only a load does that.

**Test.** `crates/cache/src/tests/pinned_path.rs::its_path_returns_to_ram_if_the_new_copy_is_damaged_and_nobody_stays_to_mend_it` is expected to fail.
