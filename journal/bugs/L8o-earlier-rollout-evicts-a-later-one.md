# L8o. A restart staged an earlier rollout again, which evicted the version of a later one
Status: fixed

**How it showed.** A tier had room for one version. The earlier rollout had other targets, or another tier, so the later one did not replace it. After a restart the node fetched the earlier version,
evicted the one that `prefetch` had confirmed, and never fetched that again.
**Found by.** A tester of the operator's tools, on real processes.
**Cause.** Rollouts had no order. Only the running agent remembered that it had staged the earlier one already.
**Fix.** In `rollout/precedence.rs`. A rollout has a number, higher than those that were there at its start. It fails on a node whose tier cannot hold it beside the copies of later ones.
If such a copy goes all the same while it is being staged, that is staged once more, by the rule of [L8m](L8m-repeat-seen-half-recorded.md).
**Test.** Both in `crates/cli/tests/cluster/registry/precedence.rs`, which fail without the fix.
**Cost.** A rollout's JSON gains `number`. Those that an earlier build started count as the earliest, and have no order among themselves.
The later version is missing until it has been fetched again, if the earlier one's backup to disk took its room, or if the tier could hold both but for a third version.
By reading, it stays missing if that backup begins only after the earlier one is whole in memory; `status` then says so.
**Review,** by a tester. The later version stayed through a restart that kept memory (8 of 8), and in the finder's three cases. As first fixed, the earlier rollout still evicted it for good when both began without a copy in memory: on a node that joined (8 of 8), and after a reboot (5 of 16). A new rollout was also wrongly refused if an earlier build had started it, even for the one that it replaced, or if one that was over had yet to be swept (3 of 3 each).
