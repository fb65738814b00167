# L9e. A councillor that had been paused lengthened a rollout
Status: fixed

**How it showed.** The council was paused for 35 s, and later restarted. A rollout of 90 s lived 116 s, though etcd ran throughout. No release had this.
**Cause.** The shortening of [L9b](L9b-rollout-outlives-lifetime.md) took off the time that it had meant to sleep, and moved the rollout to a lease that had more left than the old one.
**Fix.** The new lease is no longer than what the old one has left, rounded up.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_councillor_that_was_paused_does_not_lengthen_a_rollout`, which fails without the fix, by 27 s.
**Cost.** None.
