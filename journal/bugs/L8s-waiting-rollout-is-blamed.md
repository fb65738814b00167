# L8s. A rollout that was only waiting was blamed for a reader's eviction, and lost its room just after it was staged
Status: fixed

**How it showed.** A large rollout waited for a lease. A later, small one of another model passed it and was staged, and a reader then evicted that. Once the large one was staged, the small one was staged again, and evicted it.
The checker's `rollouts` failed on this, on three seeds of three.

**Found by** the project's own checker, run by a tester. It came with [L8o](L8o-earlier-rollout-evicts-a-later-one.md)'s second form, and no release had it.

**Cause.** A rollout took the blame for the loss of any later one's copy that came while it was being staged, which includes waiting in line.

**Fix.** It does so only for later versions of its own model, which should win whoever evicted them.

**Test.** `crates/cli/tests/cluster/registry/precedence.rs::a_rollout_that_was_only_waiting_is_not_blamed_for_a_readers_eviction`, which fails without the fix. The checker's case is unchanged.
L8o's test of a rollout that was waiting now uses one model's versions, as its finder's script does. Its former scene, with two models, is expected to fail.

**Cost.** Between different models that both begin without a copy, the earlier rollout can again evict the later for good. That is listed under L8o.
