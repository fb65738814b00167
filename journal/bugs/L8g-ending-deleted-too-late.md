# L8g. A good rollout was lost, or undid an eviction, because an ending was deleted too late
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** A spoilt version with a short `--lifetime` exited with 65, and `status` listed the earlier rollout again. The only target was killed, and the earlier rollout ended with the spoilt one.
With a lifetime of 3 s and no kill, it ended for a few seconds, and was then staged again where it had been evicted. Both in etcd and in a directory. No release had this.
**Cause.** A target waits up to 7 s before it deletes the [ending](L8b-rollout-of-overwritten-files.md). And it forgot a rollout as soon as that was over, though it was still recorded.
**Fix.** An agent whose survey finds a version spoilt deletes the ending before it answers. A target remembers a rollout that it is done with for as long as that is recorded.
**Test.** In `crates/cli/tests/cluster/registry/replacements.rs`, `nor_if_the_only_target_dies_as_soon_as_it_has_said_so` and `a_rollout_whose_ending_is_deleted_late_does_not_undo_an_eviction`, which fail without the fix.
**Cost.** That one `status` or `prefetch` writes to the registry, and reports it as in trouble if that fails or takes 5 s. If nobody asks, and all who found the version spoilt die within 7 s, it counts as unread.

**Review.** A separate review ran [a random stress](../hostile-review.md#rollouts-again), in etcd and in a directory. No eviction was undone, and no good rollout ended when a spoilt one expired.
One did when that was cancelled: [L8h](L8h-cancelled-while-the-target-is-away.md). Both tests fail with the fix undone.
