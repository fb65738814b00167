# H20a. Turning the accelerator tier on or off leaves links that lead nowhere
Status: fixed

**How it showed.** A version was loaded, the agent was restarted with other tiers, and the version was evicted. Its stable path stayed in the other tier's root for ever.

**Cause.** Stable paths are made in the first memory tier that is on, and were removed only from there.

**Fix.** A removal also looks in its copy's own root. At start, each root loses the links to folders that have gone, unless the root that they lead into cannot be seen.

**Test.** `crates/cli/tests/cluster/local/meetings.rs::turning_the_accelerator_on_and_off_leaves_no_link_that_leads_nowhere`, which fails without the fix.

**Cost.** None. A tier that stays off is never touched, so it keeps its links.

**Review.** A real agent was killed 25 times, and started with RAM, the accelerator or both, between loads and evictions of two versions. Every load was right, and no link was left after the last evictions.
