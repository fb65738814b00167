# S19h. A rollout behind 128 that wait stands still
Status: open

**How it showed.** Behind 128 rollouts that waited for room on a node, a rollout to disk and one of a version already in RAM both stood still, and `prefetch` said "fetching".
**Found by.** A tester of [S19b](S19b-made-up-rollouts.md), on real processes. It is the cost of that fix, which stays because the freeze that it mends is worse.
**Cause.** `stage` in `crates/agent/src/rollout/mod.rs` keeps one of the node's 128 turns for as long as its load waits, for room or for storage.
**Fix.** None has been tried. Left to try: a rollout that is already fulfilled takes no turn, and each tier has turns of its own.
To give a turn back while its load waits would mend it all, but leave the loads that wait without a bound.
**Test.** `crates/cli/tests/cluster/registry/floods.rs::a_rollout_that_needs_no_room_passes_128_that_wait_for_some`, which is expected to fail.
**Cost.** None.
