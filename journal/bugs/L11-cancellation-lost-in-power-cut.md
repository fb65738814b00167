# L11. With `--registry-dir`, a cancelled rollout came back after a power cut
Status: fixed

**How it showed.** On a copy of the disk taken just after `--cancel`, the rollout was still there.
**Found by** the first reviews, of fe1f93d.
**Cause.** Its folder was synced after a start, but not after a deletion.
**Fix.** Every change ends by syncing the folder and those above it, off the agent's thread. An error in reading a rollout fails the
listing, where it used to hide that rollout.
**Test.** `crates/cli/tests/cluster/registry/one_node.rs::in_a_directory_the_end_of_a_rollout_is_synced_before_it_is_confirmed`, which fails
without the fix. It watches the calls; the first reproduction cuts the power of a loop device.
**Cost.** A few syncs for each start or cancellation.

**Review.** The first reproduction holds, also after H11a moved the writes to threads of their own.
