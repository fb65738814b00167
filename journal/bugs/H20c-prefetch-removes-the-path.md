# H20c. A prefetch to the accelerator removed the path of a pinned version
Status: fixed

**How it showed.** A version was pinned in RAM, for a server with no lease. After `prefetch --tier accel`, its path did not exist until the next `run`.

**Found by.** A separate review of the cache, on real processes.

**Cause.** Only readers moved the path to a new copy, and it was removed with the old one.

**Fix.** A prefetch to memory points the path to its copy too.

**Test.** `crates/cli/tests/cluster/tiers.rs::the_path_of_a_pinned_version_follows_a_prefetch_to_the_accelerator`, which fails without the fix.

**Cost.** The old copy's readers now keep the new one too, as after a `run`. With no lease, the path is still missing while the new copy is sealed.

**Review,** by a separate review. A separate review reran the first case, and a leased path never failed to open through prefetches to each tier and a kill; nor did an unleased one go when the copying was cancelled or killed. An agent killed between the last chunk and the new link still leaves the pinned version with no path.

**After the review.** That is [H20d](H20d-killed-before-the-link.md).
