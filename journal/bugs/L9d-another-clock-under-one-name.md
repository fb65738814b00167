# L9d. An agent ended a live rollout by a clock that only had the name of the starter's
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** An agent in a time namespace started a rollout in a directory, and stopped. For the next, in a new namespace that was two days ahead,
the rollout was over. A copy of a running virtual machine is in the same position: it has the same boot id, and another time since boot.
**Cause.** The fix to L9b named the clock by the boot id and the namespace's inode number, which the kernel uses again.
**Fix.** The name has the namespace's offset instead. And only the node that started a rollout takes up its count.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_copy_of_the_starters_machine_does_not_end_a_rollout_by_its_own_time_since_boot`, which fails without
the fix. The time namespaces were tried by hand, before and after.
**Cost.** The record has the starter's name.

**Review.** A separate review restarted the agent of a directory seven times, under the starter's name and another, in time namespaces from 100 s behind to two days ahead.
A rollout of 25 s outlasted each, and ended after 25 s.
