# S21. A member reads files that were never published, through a lender
Status: fixed

In 0.3.0 an errand [names only a version and a chunk's number](../errands.md). What follows is the bug, and the attempt before that. The false report of failing storage for a made-up version is left, as [S21a](S21a-made-up-version-blames-storage.md).

**How it showed.** An errand names a file, a range and a hash, and the answer tells whether they match, so 256 guesses give a byte. A token that `--include` had left out was read in 0.7 s.
If a version was published from the store's root, any file of the store can be; by reading, so can an `hf://` or `oci://` path within `--sources`, with the agent's logins.
The length is the caller's word too, up to 256 MiB: one address took an agent from 14 to 291 MB. A false hash, or one errand for a made-up version, sets `storage_failing` on a healthy agent.
**Found by** separate reviews of the network code, on real processes. It takes the secret.
**Cause.** A lender has no manifest, and takes the errand on trust. A version's record names neither its files nor its chunk size. A made-up version looks like a real one that a mirror lacks, which must be reported ([T23a](T23a-typo-blames-every-lender.md)).
**Fix.** Tried, and undone. From the first errand that storage did not bear out, a lender checked every errand against the manifest, which it read from its own storage. That stopped all but the first guess.
But one load of a version whose files were deleted turned the check on in every idle agent, and sound loads then slowed or failed with no attacker: see the review.
Not tried: taking the manifest from the borrower, as its digest proves it, and refusing errands until it has come. Each lender would then fetch up to 18 MB before its first chunk.
**Test.** `a_made_up_manifest_reaches_no_file_that_was_not_published`, in `crates/relay/src/tests/lenders.rs`. It replaces three tests whose errands named a file, a length and a hash, and tells the same lies in a manifest.
**Review,** by a separate review, of the fix that was undone. On real processes, guessing at unpublished files got nothing, also with 256 guesses in flight on six fresh agents, and loads still succeeded where each node had a different file or a stale one. But one request for a version whose files were deleted turns the check on in every idle agent, and plain loads then suffer: beside one slow lender a sound load took 69 s instead of 8, one version waited 50 s behind another's manifest, and 24 versions at once read manifests 215 times instead of 24. A load that needed a lender with a missing or damaged manifest failed, where the earlier build finished, and a member's errand for a made-up version still sets `storage_failing`.
**Review,** by a separate review. By reading, the undoing is the exact inverse of the fix in the relay's code, and leaves nothing of it. The four tests that are expected to fail each name their symptom, so another failure is not hidden, and three first show that a true errand is served. They were not run for this review.
