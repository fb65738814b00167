# L8. A rollout of an unpublished version started, and deleted the good one
Status: fixed

**How it showed.** `prefetch --detach` of a withdrawn version, or of another model's digest, said "rollout started".
**Found by** the first reviews, of fe1f93d.
**Cause.** Only the manifest was checked, which has no name and outlasts a withdrawal.
**Fix.** The version's record is checked too. If storage does not answer, the rollout starts only if it replaces no other version's. Nor
does it replace one if no target's tier could ever hold it. For the model's own files, see L8a.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_version_that_storage_does_not_confirm_replaces_no_rollout`,
`crates/cli/tests/cluster/registry/rollouts.rs::a_version_that_fits_no_target_replaces_no_rollout`, which fail without the fix.
**Cost.** One small read of storage for each `prefetch`, awaited for up to 30 s, and one survey if it replaces a rollout. A withdrawn
version can no longer be rolled out from peers.

**Review.** Deleting a version's folder gave L8a, and overwriting its files L8b.
