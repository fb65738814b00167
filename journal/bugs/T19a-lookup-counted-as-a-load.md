# T19a. `evict` called a version "being loaded" on a node that was only starting a rollout for others
Status: fixed

**How it showed.** In the outside check's `churn`, one `evict --dry-run` of 2,420 exited with 76 while nothing was in the way.
**Cause.** `prefetch` looks the manifest up before it starts a rollout, and did so through a load.
**Fix.** The lookup is no longer a load.
**Test.** `crates/cli/tests/cluster/fleet.rs::a_node_that_only_starts_a_rollout_for_others_is_not_loading`, which fails without the fix.
**Cost.** `status` no longer shows that lookup.

**Review.** A separate review held a lookup up on real agents, with the store away. `evict`, with and without `--fleet`, and `pin` said "not cached". Beside a real load `evict` said 76, and 66 again
once that had ended. The rollout started when the store came back. The test fails with the fix undone.
