# S19c. A list of rollouts that etcd had cut passed for whole
Status: fixed

**How it showed.** Behind 65,600 expired rollouts with no lease, `status` listed no rollout and exited with 0, `prefetch --cancel` found none, and a new agent neither staged it nor warned. It takes a writer to etcd.

**Found by.** A separate review of [S19](S19-two-keys-freeze-the-fleet.md), whose fix brought it, on real processes.

**Cause.** A list counted as cut only when its room was full. Such rollouts take no room, but use up the limit of a listing.

**Fix.** A listing that reaches that limit counts as cut, whatever is in it.

**Test.** `crates/cli/tests/cluster/registry/floods.rs::expired_rollouts_that_fill_a_listing_do_not_pass_for_all_there_is`, which fails without the fix.

**Cost.** As with any list that is too long, `prefetch` fails until they are deleted with `etcdctl`.

**Review,** by a separate review. Behind 65,600 expired rollouts, `status`, `prefetch`, `--cancel` and `evict --fleet` exited with 1 and said why, and a new agent warned. By reading, a list of exactly 65,536 is still whole.
