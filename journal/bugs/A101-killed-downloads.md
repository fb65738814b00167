# A101. Killed downloads piled up, and clearing one could delete a published copy
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A download that was killed on another node or before a reboot stayed for good, and each such kill added 15 s to the next start. One that had been published under another name was deleted, and a pod that retried deleted the download of another with the same process id.

**Cause.** The copy was found by process id, which containers share, only if that process could be seen to have ended, and checked against one name's versions.

**Fix.** A claim and its folder end with the same random number. The next holder clears every earlier holder's copy, under a sweep and by [`gc`'s rule](A100-upload-that-a-kept-version-needs.md). A claim that has a successor is passed at once. A holder that was only frozen takes its successor's version.

**Test.** `the_next_holder_of_a_claim_clears_every_killed_download_but_for_what_a_version_needs`, `test_a_frozen_download_is_taken_over`.

**Cost.** Two listings of the store's versions for each copy that is cleared. A copy that 0.4.0 left stays, since its claim does not prove which it is.

Two outside scripts waited for the killed copy and the new one to lie side by side. [Mended](A101-scripts.patch), they wait for the new one.
