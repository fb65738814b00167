# L8l. With `--registry-dir`, the repeat of a mended version could lose its ending
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** A spoilt version was mended and started again. In 8 of 230 tries, the rollout that it replaced was listed again, and outlived `--cancel`.
**Found by.** A separate review of the fix to [L8j](L8j-earlier-rollout-goes-on-only-for-finders.md), on real processes.
**Cause.** A start in a directory adds its files before it removes those that they replace. A target that looked in between saw the rollout that it had found spoilt beside
the repeat's ending, and deleted that, since it went by the version.
**Fix.** A finding deletes only that rollout's own ending, by its id.
**Test.** `a_repeat_of_a_spoilt_version_keeps_its_own_ending`, in `crates/cli/tests/cluster/registry/fallback.rs`, which fails without the fix.
**Cost.** None.
**Review,** by a separate review. A separate review reran the first reproduction, and none of 250 repeats lost its ending. With each start held open by slow syncs, none of 8 did, against all 8 before the fix.
