# L8i. A replaced rollout goes on, if its replacement was found spoilt and whoever then staged it dies at once
Status: fixed

**Closed** by [the redesign of rollouts](../rollouts.md). A replacement writes over the one key, so there is nothing left to come back. The rest of this file is from before that.

**How it showed.** One target found a version spoilt. Its files were mended, and another target staged it and was killed before it had deleted the earlier rollout. `--cancel` of the new one left the earlier one in force,
against promise 37, even if `status` had said "staged". So did the new one's expiry. No release had this.
**Found by.** The review of [L8h](L8h-cancelled-while-the-target-is-away.md).
**Cause.** The registry records that the version was found spoilt. It learned that it was staged only from a target that had done so, up to 7 s later.
**Fix.** An agent whose survey finds a replacement staged deletes what that replaces before it answers, as [L8g](L8g-ending-deleted-too-late.md) does for a spoilt one. So once `prefetch` or `status` has said "staged" and exited with 0, the earlier rollout is gone for good.
Having each target hide "staged" until it has told the registry was not built: it would add up to 7 s to every replacement, and close no more.
**Test.** In `crates/cli/tests/cluster/registry/replacements.rs`, `a_version_that_was_said_to_be_staged_replaces_the_last_though_its_target_dies` and `an_agent_that_cannot_record_a_replacement_does_not_confirm_it`, which fail without the fix.
**Cost.** That one survey writes to the registry. If that fails or takes 5 s, `status` exits with 1, and `prefetch` says why and waits until its `--timeout`, as for any other trouble with the registry.
**Still open.** If nobody asks, and every target that staged it dies within 7 s, the earlier rollout goes on. That is what the operator was last told, though `ls` on that node may have shown the copy.
The registry cannot tell this from a target that died just before it had the copy, unless a copy is not ready until the registry knows, and then loads would need etcd. To take silence for staging would be L8h again.
A target that comes back, or any other that stages it, ends the earlier rollout, if the new one is still there. Otherwise `status` lists the earlier one, and `--cancel` ends it.
`a_version_that_was_mended_replaces_the_last_though_the_target_that_staged_it_dies`, in the same file, is expected to fail.
**Review,** by a separate review. A separate review killed the only target that had staged a mended version as soon as `status` said so, with three surveys at once, and then cancelled that version or let it expire. The earlier rollout came back in none of 16 trials, in etcd and in a directory, and in all 8 before the fix. By reading, the test that is expected to fail is as strict as it was.
