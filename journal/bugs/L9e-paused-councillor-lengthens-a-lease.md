# L9e. A councillor that had been paused lengthened a rollout
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** The council was paused for 35 s, and later restarted. A rollout of 90 s lived 116 s, though etcd ran throughout. No release had this.
**Cause.** The shortening of [L9b](L9b-rollout-outlives-lifetime.md) took off the time that it had meant to sleep, and moved the rollout to a lease that had more left than the old one.
**Fix.** The new lease is at most 2 s longer than what the old one has left.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_councillor_that_was_paused_does_not_lengthen_a_rollout`, which fails without the fix, by 27 s.
**Cost.** None.

**Review.** A separate review killed the starter of a rollout of 120 s, paused the only other agent for 35 s, and later killed that too. It lived 124 s, and 126 s with three pauses of 17 s.
So after a pause those 2 s can add up, over the twenty or so shortenings. That shows only if every agent that was counting is gone before the end. None ended early. The test fails with the fix undone, by 23 s.
