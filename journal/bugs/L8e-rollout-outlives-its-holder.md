# L8e. A rollout on hold came back after the one that had replaced it was itself replaced
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** Three rollouts followed each other before any target staged one, with lifetimes of 1, 24 and 2 hours. The third was spoilt, and the first returned,
though the second had been sound. No release had this.
**Cause.** By [L8d](L8d-replaced-rollout-returns.md), the third ended the second at once, but kept the first on hold.
**Fix.** What a rollout held ended with it. Since [endings](L8b-rollout-of-overwritten-files.md), the third ends neither at once, so the second goes on, and still holds the first.
**Test.** `crates/cli/tests/cluster/registry/replacements.rs::a_rollout_on_hold_ends_with_the_one_that_holds_it`. It now lets a target run, which must stage the second and never the first, and fails with the first fix.
**Cost.** None.

**Review.** A separate review ran the chain on real agents. With the first fix the sound second rollout was lost, which was L8b, so that person replaced the fix and the test.
A third ran the chain in etcd and in a directory: as it is, with the second or the third cancelled, and with the second repeated for 2 s. The first never returned.
The test fails with the first fix, without that, and without the hold.
