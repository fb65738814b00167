# L10b. A spoilt rollout ended a good one that had started at the same moment
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** Two agents started a sound and a spoilt version at once. Whenever the spoilt one wrote second, the sound one was gone, and the one before both went on.
**Cause.** A start put on hold the rollouts that it had listed, before its checks and its turn. Any that had come since were deleted.
**Fix.** Such a start writes nothing, lists again, and tries again.
**Test.** `crates/cli/tests/cluster/registry/replacements.rs::a_spoilt_version_does_not_replace_a_rollout_that_was_started_while_it_waited_its_turn`, which fails without the fix.
**Cost.** One more round of requests for each rival that gets in first.

**Review.** A separate review had two agents start a sound and a spoilt version at once, 16 times each in etcd and in a directory. The target staged the sound one each time, and never the one before. The test fails with the fix undone.
