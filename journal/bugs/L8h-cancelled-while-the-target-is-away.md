# L8h. Cancelling a spoilt rollout ended the good one too, if whoever had found it spoilt was away
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** `prefetch` exited with 65, and `status` listed the earlier rollout again. The only target was paused or killed. `--cancel` of the spoilt version then exited with 0,
and both were gone. Both in etcd and in a directory. No release had this.
**Cause.** `--cancel` asked the targets whether the version was spoilt, and took silence for no.
**Fix.** Every replacement gets an [ending](L8b-rollout-of-overwritten-files.md), whatever its lifetime. So the lack of one is a lasting record that the version was found spoilt, and `--cancel` heeds it.
A repeat's ending replaces the last, or a script that retries would fill the 1 MiB.
**Test.** In `crates/cli/tests/cluster/registry/replacements.rs`, `nor_if_it_is_cancelled_while_that_target_is_away` and `repeats_of_a_replacement_leave_one_ending`, each of which fails without its part of the fix.
**Cost.** One more key and lease for each replacement, until some 40 s after the replaced rollout is gone.
If one target found it spoilt, and another staged it and died within 7 s and before any survey, `--cancel` leaves the earlier rollout: [L8i](L8i-cancelled-after-the-stager-died.md).

**Review.** A separate review ran twelve histories on three agents, each in etcd and in a directory, and looked again after the sweep. They had a paused or killed target, a restart of every agent, repeats, mended files,
a rollback, and cancellations of staged, unread and held versions. Eleven ended as expected. In the other, the spoilt version was started again while its only target was away, and then cancelled. That ends the good rollout,
since a repeat is a new replacement that nobody has read; it is left so. Each test fails with its part of the fix undone, the first in both registries. A restart of etcd was not run.
