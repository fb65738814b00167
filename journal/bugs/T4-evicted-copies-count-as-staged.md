# T4. `prefetch` and `status` counted copies that had been evicted
Status: fixed

**How it showed.** A node staged a version and lost it to another load. `prefetch` said "2 of 2", and `ls --fleet` "1 of 2".
**Found by** the first reviews, of fe1f93d.
**Cause.** A node remembered `Staged` for ever.
**Fix.** Each status asks the cache. A copy that is no longer whole in the tier that was asked for is reported as failed: "staged, but has
been evicted since". One that has moved up from RAM to the accelerator still counts.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_copy_that_has_been_evicted_is_not_counted_as_staged`, which fails without the
fix.
**Cost.** A status lists the cache's versions once, while a rollout concerns the node.

**Review.** The first reproduction holds, and a copy on disk still counts. The rest was only read.
A second review deleted staged files by hand, which gave T4a.
