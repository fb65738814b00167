# L8b. A rollout of a version whose files were overwritten replaces the good one
Status: open

**How it showed.** Files were overwritten with others of the same size after `publish`. The rollout started, and ended the one before it.
**Cause.** Only reading the whole version shows that it cannot be staged.
**Fix.** None. That read would hold up `prefetch --detach` for a whole load, and cost one more copy from storage. No wrong byte is served
and no copy is removed for it; each target reports the failure, and a waiting `prefetch` fails. Start the good rollout again.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_version_whose_files_were_overwritten_replaces_no_rollout`, which is expected to
fail.
**Cost.** None.

**Review.** Only read, and ran the expected failure. No exact fix is possible without reading every byte. Checking a few chunks would catch whole files
that were overwritten, but reads them twice, against promise 5. Keeping the old rollout until a target has staged the new one has not been tried.
