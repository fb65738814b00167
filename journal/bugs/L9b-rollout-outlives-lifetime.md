# L9b. A rollout outlives `--lifetime` if both etcd and the agent that started it restart
Status: open

**How it showed.** After a restart of etcd, the rollout's lease had its whole lifetime left.
**Cause.** etcd 3.4 starts every lease afresh when it restarts or elects a leader. Only the starting agent keeps the true time, in memory.
**Fix.** None. Once all that has counted the time has restarted, only the time of day is left, and trusting that was L9. A rollout that
lives too long is the lesser harm: `status` shows it, and `--cancel` ends it.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_rollout_gains_no_time_when_both_etcd_and_its_starter_restart`, which is expected
to fail.
**Cost.** None.
