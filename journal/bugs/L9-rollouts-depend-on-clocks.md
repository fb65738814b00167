# L9. One wrong clock deleted rollouts, started one that nobody staged, or ignored one for good
Status: fixed

**How it showed.** All three showed with a clock that was off by more than a rollout had left.
**Found by** the first reviews, of fe1f93d.
**Cause.** A rollout held one node's wall time, which every node compared with its own.
**Fix.** In etcd a rollout lies under a lease of its lifetime, and is live while its key is there. No agent deletes one by the time of day.
One that an earlier build wrote has no lease, and is still read, judged by its stored time, and open to cancelling. A directory has one
machine's clock, and keeps that rule.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_rollout_lives_by_its_lease_and_not_by_any_clock`, which fails without the fix.
**Cost.** etcd starts every lease afresh when it elects a leader. The agent that started a rollout ends it on time even so; if it has
restarted too, the rollout lasts longer than was asked. Expired rollouts of earlier builds stay in etcd, unused.

**Review.** The three first reproductions hold. Restarts of etcd gave L9a and L9b, and a directory L9c. The changes to `both.rs` and
`outages.rs` only follow the new calls, and are as strict.
