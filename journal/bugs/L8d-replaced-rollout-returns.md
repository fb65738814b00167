# L8d. A replaced rollout came back, though the version that replaced it was sound
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** In three ways, while no target had yet staged the new version. A node too small for it took the old rollout up again, and `--cancel` of
the new one then left the old one for good. A new rollout with a short `--lifetime` expired, and the old one returned everywhere. And a node that
went back staged the old version a second time, after it had been evicted. No release had this.
**Cause.** The fix to [L8b](L8b-rollout-of-overwritten-files.md) released the old rollout on any failure, or once the new one was gone. A node forgot what it had staged while that was on hold.
**Fix.** Only spoilt files in storage release it. One that would outlast its replacement, by what its lease has left, was deleted at once, and now
gets [an ending](L8b-rollout-of-overwritten-files.md). A node remembers a rollout that it is done with, also while that is on hold.
**Test.** In `crates/cli/tests/cluster/registry/replacements.rs`, `a_target_that_fails_for_a_cause_of_its_own_does_not_go_back`,
`a_replaced_rollout_does_not_return_when_the_next_expires` and `a_rollout_that_is_taken_up_again_does_not_undo_an_eviction`, which fail without the fix.
**Cost.** Two more requests to etcd for each rollout that is replaced. A node that evicted the
old version to make room for a spoilt one staged it again only after another `prefetch`, until [L8k](L8k-spoilt-version-keeps-the-earlier-out.md).

**Review.** A separate review tried, with etcd: a disk with room for one version, chains of three with a cancellation, a repeat with a shorter lifetime, lifetimes a second apart,
a stale mirror, spoilt files that were mended, and two starts at once. A chain of three with mixed lifetimes gave [L8e](L8e-rollout-outlives-its-holder.md). The rest held.
