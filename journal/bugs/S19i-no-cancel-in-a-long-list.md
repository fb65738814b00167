# S19i. `prefetch --cancel` fails while etcd's list of rollouts is too long
Status: open

**How it showed.** With over 8,192 rollouts and endings in etcd, or 2 MiB of them, `--cancel` fails and says why. So only `etcdctl` can shorten the list.
**Found by.** The fixer of [S19](S19-two-keys-freeze-the-fleet.md). It is the cost of that fix, which stays because the freeze that it mends is worse.
**Cause.** `cancel` in `crates/agent/src/rollout/start.rs` and the registry's `cancel_rollouts` each begin with a whole listing, and a listing that was cut is an error.
**Fix.** None has been tried. Left to try: a cancel reads the list page by page, and keeps only that version's rollouts, their endings and what they replace.
**Test.** `crates/cli/tests/cluster/registry/floods.rs::a_rollout_can_be_cancelled_while_the_list_is_too_long`, which is expected to fail.
**Cost.** None.
