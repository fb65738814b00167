# L9c. With `--registry-dir`, a rollout's life depends on the machine's clock
Status: fixed

**Closed** by [the redesign of rollouts](../rollouts.md). `--lifetime` is now "at least". A rollout ends only once the date and the time since boot both say so, so a wrong clock can only lengthen it. Expired files are deleted, so a reboot revives only one that expired while no agent ran. The rest of this file is from before that.

**How it showed.** The clock jumped two days ahead, and the rollout was gone.
**Cause.** A directory has no leases, so the rollout held only the time of day at which it ends.
**Fix.** Within one boot it goes by the deadline of [L9b](L9b-rollout-outlives-lifetime.md). **Still open** after a reboot, where no fix is
possible: a rollout must outlast one, and only the time of day tells how long the machine was off. An agent in a time namespace with another offset goes by
that too. Counting afresh after a reboot, as etcd does, would revive every expired rollout on machines whose clocks are right, which is worse.
**Test.** `crates/cli/tests/cluster/registry/one_node.rs::in_a_directory_a_rollout_outlasts_a_jump_of_the_clock`, which fails without the fix.
`in_a_directory_a_rollout_outlasts_a_reboot_with_a_wrong_clock` is expected to fail.
**Cost.** That of L9b.

**Review.** No fix had been tried. The review made this one. A second review tried time namespaces, which gave L9d.
A third looked for another clock, by reading. The files' times, like the record's, come from the time of day, and a directory has no second machine to ask.
