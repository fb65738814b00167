# A100. `gc` deleted what a tagged version linked to, or had no other copy of
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** After publishing, a duplicate file was replaced by a link to an older upload. Or a tagged folder was saved over, and its last copy was an upload under another name. `--delete-files` deleted the upload.

**Cause.** `gc` went by the paths recorded at publishing.

**Fix.** `Needs::of` decides every deletion and listed path, from where kept versions' files resolve now and which of their bytes have been seen unchanged. See [the decision](../gc-needs-and-gaps.md).

**Test.** `an_upload_that_a_kept_version_links_to_or_has_no_other_copy_of_goes_only_after_that_version`, and the seeded `whatever_is_linked_or_saved_over_and_wherever_gc_is_killed_every_listed_version_loads`.

**Cost.** While a version is due, a run reads each kept manifest once, and each survey makes one `readlink` for each kept file. A kept file with a going one's bytes has its last chunk read, or all of it if it has lost its stamp.
