# H20d. An agent that dies as a version's new copy is finished leaves a pinned version with no path
Status: open

**How it showed.** A version was pinned in RAM, with no lease. The agent and its client were killed between the last chunk of `prefetch --tier accel` and the new link. The next agent said "ready, pinned", and the path was missing until a `run`.

**Found by.** A tester of H20c's fix, on real processes.

**Cause.** The old copy and its link go as soon as the new one is whole, and only a load seals a copy and links to it.

**Fix.** None tried. An agent would have to hash and seal such a copy at start.

**Test.** `crates/cache/src/tests/tiers.rs::a_pinned_version_keeps_its_path_if_the_agent_dies_as_a_prefetch_ends` is expected to fail.
