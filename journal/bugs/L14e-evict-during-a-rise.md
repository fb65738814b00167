# L14e. `evict` during a move to the accelerator blamed the disk, and removed only the copy there
Status: fixed

**How it showed.** `run --tier accel` of a spread version timed out, and the move went on. `evict` deleted the disk copy, and exited with 1 after 15 s, saying that the disk was slow. The version was soon ready again.

**Found by.** A separate review of the cache, on real processes.

**Cause.** `evict` counted on ending any move by removing its source. The source of this one is claimed.

**Fix.** It exits with 76, as for any load, and removes nothing.

**Test.** `crates/cache/src/tests/rising.rs::evict_says_that_a_rising_version_is_loading`, which fails without the fix.

**Cost.** `evict` must be repeated even if the move would have ended within 15 s.

**Review,** by a separate review. The first case was rerun on real processes: `evict` during the move exited with 76, the disk copy stayed, and the version ended up whole in the accelerator.
