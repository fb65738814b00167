# L9b. A rollout outlives `--lifetime` if both etcd and the agent that started it restart
Status: partly fixed

**How it showed.** After a restart of etcd, the rollout's lease had its whole lifetime left.
**Cause.** etcd 3.4 starts every lease afresh when it restarts or elects a leader. Only the starting agent kept the true time, in memory.
**Fix.** The record has a deadline by the starting machine's time since boot, and the next agent there takes up the count. **Still open** if
that machine has rebooted or has no agent. Other agents could count too, from when they first saw it; that was not built, since a whole fleet
would then cancel at once. Once all that has counted has restarted, only the time of day is left, and trusting that was L9. A rollout that
lives too long is the lesser harm: `status` shows it, and `--cancel` ends it.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_restarted_agent_ends_its_rollout_on_time_whatever_its_lease_has_left`, which fails
without the fix. `a_rollout_gains_no_time_when_etcd_restarts_and_its_starter_is_gone` is expected to fail.
**Cost.** About 120 more bytes in a rollout's record, which earlier builds pass over.

**Review.** It was listed as having no fix, and the review made this one, which nobody else has tried to break. The expected failure was only
renamed, since it never restarted its agent.
