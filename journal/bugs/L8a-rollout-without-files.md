# L8a. A rollout of a version whose files were deleted replaced the good one
Status: fixed

**How it showed.** A version's folder was deleted, and its record left. `prefetch --detach` said "rollout started".
**Cause.** Only the record was checked.
**Fix.** Before a rollout replaces another version's, each file is looked for in the version's places. One that is missing or too short in
all of them refuses it. A bucket is asked with `HEAD`, and a plain server [only whether it has the file](L8c-head-requests.md). A hub or registry is not asked, and doubt, or 10
s without a verdict, refuses nothing. L8b covers what that leaves.
**Test.** `crates/cli/tests/cluster/registry/rollouts.rs::a_version_whose_files_are_gone_replaces_no_rollout`, which fails without the fix.
**Cost.** One request for each file, when a rollout replaces another. To roll out a version that only peers still have, cancel the other
first.

**Review.** Reading found nothing beyond L8b. A second review deleted a file, cut it by a byte, and put a folder, a broken link or a pipe in its place. The good rollout stood each time.
A longer file, a missing empty one, and files that only two places had between them were staged.
