# L8o. A restart staged an earlier rollout again, which evicted the version of a later one
Status: fixed

**Closed** by [the redesign of rollouts](../rollouts.md). The cache is told the order of the plan, and neither an earlier rollout nor its backup to disk may evict a later one. A rollout with no number is the earliest. That also ends what was left of L8s, since nobody is blamed. The rest of this file is from before that.

**How it showed.** A tier had room for one version. The earlier rollout had other targets, or another tier, so the later one did not replace it. After a restart the node fetched the earlier version,
evicted the one that `prefetch` had confirmed, and never fetched that again.
**Found by.** A separate review of the operator's tools, on real processes.
**Cause.** Rollouts had no order. Only the running agent remembered that it had staged the earlier one already.
**Fix.** In `rollout/precedence.rs`. A rollout has a number, higher than all that were recorded at its start. It fails on a node whose tier cannot hold it beside the copies of later ones.
If a later one's copy goes all the same while it is being staged, whichever came first, that is staged once more, by the rule of [L8m](L8m-repeat-seen-half-recorded.md).
The review below is of the first form, which saw only the copies that were there when the earlier one began, took "no number" for the earliest, and reused the numbers of rollouts that were over.
**Test.** Five in `crates/cli/tests/cluster/registry/precedence.rs`, each of which fails without its part of the fix.
**Cost.** A rollout's JSON gains `number`.
The later version is missing until it has been fetched again, if both began without a copy (after a reboot, or on a new node), if the earlier one's backup to disk took its room, or if the tier could hold both but for a third version.
**Still open.** Since [L8s](L8s-waiting-rollout-is-blamed.md), a later rollout of another model is not staged again if it had no copy when the earlier one began: `so_is_a_later_rollout_of_another_model` is expected to fail.
A rollout that an earlier build started has no number, and so no order: taking it for the earliest refused new rollouts. `a_restart_does_not_let_an_earlier_builds_rollout_evict_a_later_one` is expected to fail.
The later version also stays missing if the earlier one's backup to disk begins only after that is whole in memory, as in 2 of 57 trials on real agents. `status` says so in both cases.
An earlier rollout that cannot be fetched is [L8q](L8q-stalled-rollout-keeps-its-room.md).
**Review,** by a separate review. The later version stayed through a restart that kept memory (8 of 8), and in the three cases that first showed it. As first fixed, the earlier rollout still evicted it for good when both began without a copy in memory: on a node that joined (8 of 8), and after a reboot (5 of 16). A new rollout was also wrongly refused if an earlier build had started it, even for the one that it replaced, or if one that was over had yet to be swept (3 of 3 each).
**Review,** by a separate review. Of the second form: on real agents the later version was there after a join (8 of 8; 0 of 8 before) and a reboot (16 of 16), neither wrong refusal came back, and an `evict` of it stood in 12 of 12 cases. With 2 to 7 rollouts that did not all fit, fetching stopped in all 57 joins, reboots and crashes, but in 2 a late backup to disk took the latest one's room for good, as listed; and an earlier rollout whose files storage cannot serve keeps the later one from its room until it ends (6 of 6, as before). By reading, the test with the changed setup is as strict: the earlier rollout must still evict the later copy, and only the blame taken at its start can bring that back.
