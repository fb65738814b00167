# L9c. With `--registry-dir`, a rollout's life depends on the machine's clock
Status: open

**How it showed.** The clock jumped two days ahead, and the rollout was gone.
**Cause.** A directory has no leases, so the rollout holds the time of day at which it ends.
**Fix.** None. A rollout must outlast a reboot, and no other clock does. The time since boot would cover a jump within one boot, and has not
been built. All agents of a directory share the clock, so they at least agree.
**Test.** `crates/cli/tests/cluster/registry/one_node.rs::in_a_directory_a_rollout_outlasts_a_jump_of_the_clock`, which is expected to fail.
**Cost.** None.
