# H20d. An agent that dies as a version's new copy is finished leaves a pinned version with no path
Status: fixed

**How it showed.** A version was pinned in RAM, with no lease. The agent and its client were killed between the last chunk of `prefetch --tier accel` and the new link. The next agent said "ready, pinned", and the path was missing until a `run`.

**Found by.** A separate review of H20c's fix, on real processes.

**Cause.** The old copy and its link went as soon as the new one was whole, and only a load seals a copy and links to it.
Its fixer found a second way, by reading: `run --early --tier accel` moved the path to the unfinished copy, and it went with that if the load was cancelled.

**Fix.** Of a pinned version's two whole copies, the one that the path leads to stays. So the old one goes only once the path has moved, and an early reader does not move it from a whole copy.

**Test.** The three in `crates/cache/src/tests/pinned_path.rs`. Each fails without the fix.

**Cost.** A copy to the accelerator that is whole but was never confirmed is dropped, and must be made again. `run --early --tier accel` of a version that is pinned in RAM waits for the whole copy, as it does if that is leased.

**Review,** by a separate review. The agent was killed at renames, links and unlinks of a pinned version's move, by prefetch, plain and early `run`: the path was whole in 39 of 39 runs, against 31 of 38 before. But a `run --with` that was given the RAM copy moves the path back to it when its other version arrives, and the confirmed accelerator copy is then dropped; the build before lost the path instead.
