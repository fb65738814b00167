# L8s. A rollout that was only waiting is blamed for a reader's eviction, and loses its room just after it is staged
Status: open

**How it showed.** A large rollout waited for a lease. A later, small one passed it and was staged, and a reader then evicted that. Once the large one was staged, the small one was staged again, and evicted it.
The checker's `rollouts` fails on this, unless it looks in that moment. `status` says that the large one was evicted.

**Found by** the project's own checker, run by a tester. It is a regression of [L8o](L8o-earlier-rollout-evicts-a-later-one.md)'s second form, which stays: without it, a node that joins loses the later version for good, 8 times of 8.

**Cause.** A rollout takes the blame for the loss of any later one's copy for as long as it is being staged, which includes waiting in line.

**Fix.** None was tried. The cache would have to say for whom it evicted a copy.

**Test.** `crates/cli/tests/cluster/registry/precedence.rs::a_rollout_that_was_only_waiting_is_not_blamed_for_a_readers_eviction`, which is expected to fail. The checker's case is unchanged.
