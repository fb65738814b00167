# A200. `gc` deleted files that were added to an upload and published with 0.4.0
Status: fixed

**Found by** a reading of what [A111](A111-own-files-among-uploads.md) had left, by a model.

**How it showed.** Upload with 0.4.0, add a file to the upload's folder, and publish that folder with 0.4.0. Once that version was freed, `gc --delete-files` deleted the added file too.

**Cause.** A folder counted as an upload unless its record said otherwise, and 0.4.0's records never do. A record that 0.4.0 rewrote lost that word too.

**Fix.** The burden of proof is turned round: `gc` deletes only from a folder that has [a receipt](../receipts.md), which only an uploader writes.

**Test.** `what_people_have_saved_among_the_uploads_is_never_deleted` and `an_earlier_releases_upload_is_listed_since_it_may_have_been_published_in_place`.

**Cost.** Uploads of 0.4.0 and earlier are listed as unneeded, and not deleted. Repeating one stores a second copy, once.
