# L8f. A start that failed had replaced a rollout, which then came back
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** etcd stopped answering between a short rollout and its [ending](L8b-rollout-of-overwritten-files.md). `prefetch` exited with 1, but the new rollout was in force, and nothing kept the old one from returning after it. No release had this.
**Cause.** They were two starts. By reading, a late second one could also end a good rollout after the spoilt one had been cancelled.
**Fix.** They are one transaction, and count together towards the 1 MiB.
**Test.** `crates/cli/tests/cluster/registry/replacements.rs::a_start_whose_ending_never_reaches_etcd_replaces_nothing`, which fails without the fix.
**Cost.** None. In a directory they are two renames in a row, in one turn. A kill between those leaves the rollout without its ending, and confirms nothing.

**Review.** A separate review killed etcd or the starting agent 25 times, in streams of replacements. No rollout held another without its ending. [A random stress](../hostile-review.md#rollouts-again) with stalls found
nothing here either. The kill between a directory's two renames was only read. The test fails with the fix undone.
