# S19h. A rollout behind 128 that wait stands still
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** Behind 128 rollouts that waited for room on a node, a rollout to disk and one of a version already in RAM both stood still, and `prefetch` said "fetching".
**Found by.** A separate review of [S19b](S19b-made-up-rollouts.md), on real processes. It is the cost of that fix.
**Cause.** `stage` in `crates/agent/src/rollout/mod.rs` keeps one of the node's 128 turns for as long as its load waits, for room or for storage.
**Fix.** In `rollout/turns.rs`. A rollout that gets nowhere drops its load, and passes its turn on. For one that has yet to have a turn, it does so within a second if it waits in the queue,
or else once nothing has come for 30 s. For any other, it does so after 6 minutes. A turn that began with a search lasts its 12.8 s first. So there are still at most 128 loads.
**Test.** `crates/cli/tests/cluster/registry/floods.rs::a_rollout_that_needs_no_room_passes_128_that_wait_for_some`, which fails without the fix. The two longer times have only a unit test, in `turns.rs`.
**Cost.** Only on a node with over 128 unfinished rollouts: one that has passed its turn on loses its place in the queue for room, and may read its manifest again.
It may then wait for its next turn for 6 minutes for each 128 ahead of it, even if there is room for it by then.
**Review,** by a separate review. Behind 140 rollouts that waited for room, or for hung storage, two that needed neither were staged within 4 s, where the earlier build timed out. All the rest were staged once storage answered; of those that waited for room, 26 that had passed their turn on were refused by the rule of L8o, since a later rollout filled the tier. The 6 minutes were only read.
