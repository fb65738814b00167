# H15. Over 4 MiB of rollouts locked agents out of etcd for good
Status: fixed

**How it showed.** After 74 rollouts of 1,300 named nodes each, no agent could register, and no rollout could be started or cancelled.
**Found by** the first reviews, of fe1f93d.
**Cause.** An agent lists all rollouts as it registers, and took no answer over 4 MiB.
**Fix.** It takes answers of up to 256 MiB, so it can read what an earlier build left. A rollout that would take the live ones over 1 MiB is
refused, and expired ones go with their leases.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::large_rollouts_are_refused_in_time_and_shut_no_agent_out`, which fails without the
fix.
**Cost.** The limit: about 20,000 named nodes over all live rollouts.

**Review.** Four agents were asked for 60 rollouts of 1,300 nodes at once. 18 were taken, and etcd held 1.0 MB. A restarted agent joined, cancelled them, and a new
rollout worked.
