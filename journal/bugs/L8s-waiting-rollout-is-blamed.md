# L8s. A rollout that was only waiting was blamed for a reader's eviction, and lost its room just after it was staged
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** A large rollout waited for a lease. A later, small one of another model passed it and was staged, and a reader then evicted that. Once the large one was staged, the small one was staged again, and evicted it.
The checker's `rollouts` failed on this, on three seeds of three.

**Found by** the project's own checker, run by a separate review. It came with [L8o](L8o-earlier-rollout-evicts-a-later-one.md)'s second form, and no release had it.

**Cause.** A rollout took the blame for the loss of any later one's copy that came while it was being staged, which includes waiting in line.

**Fix.** It does so only for later versions of its own model, which should win whoever evicted them.

**Test.** `crates/cli/tests/cluster/registry/precedence.rs::a_rollout_that_was_only_waiting_is_not_blamed_for_a_readers_eviction`, which fails without the fix. The checker's case is unchanged.
L8o's test of a rollout that was waiting now uses one model's versions, as its finder's script does. Its former scene, with two models, is expected to fail.

**Cost.** Between different models, the earlier rollout can again evict the later for good, if that had no copy when it began. That is listed under L8o.
So is what is left of this bug, which has no test: the blame is still taken for a later copy that was there when the waiting rollout began, as after a restart.

**Review,** by a separate review. On real agents the checker's `rollouts` passed on the three seeds that had failed, the waiting rollout kept its room (3 of 3; 0 of 3 before), and a later version of the same model still won in all 41 trials, among them joins, reboots and crashes. The bug remains if the later copy was there when the waiting rollout began, as after a restart of the agent (3 of 3), and the stated cost is real: a later rollout of another model stayed evicted on a node that joined, and on one where it had passed the earlier one, with no restart (3 of 3 each; 0 of 3 before). By reading, L8o's test is weaker, since its scene with two models is now expected to fail, and L8s's own test looks once after 3 s where it watched for 120 s, so a slow machine could hide the bug.
