# A200. `gc` deletes files that were added to an upload and published with 0.4.0
Status: open

**Found by** a reading of what [A111](A111-own-files-among-uploads.md) had left, by a model.

**How it shows.** Upload with 0.4.0, add a file to the upload's folder, and publish that folder with 0.4.0. Once that version is freed, `gc --delete-files` deletes the added file too.

**Cause.** 0.4.0's records do not say whether a folder was uploaded or published in place, so `Location::is_upload` goes by the folder's name.

**Tried.** A111 put that in new records, and spares earlier ones whose folder is not itself named as an upload. Nothing has been tried for this case.

**Test.** `nor_is_what_they_added_to_an_upload_and_published_with_an_earlier_release`.
