# A400. `gc` deleted what somebody had saved over an upload's file
Status: fixed

**Found by** a model, looking for the mistake of [A200](A200-own-files-in-an-earlier-upload.md) elsewhere.

**How it showed.** Edit `config.json` in an upload's folder. `gc --delete-files` deleted the edited file with the upload, even if the folder had been published again in place and both versions were freed together.

**Cause.** A file was taken for ours by its path alone.

**Fix.** It goes only if it has its published size and its stamp, or else its published bytes. Any other stays, with a warning. One that cannot be read keeps its version retired.

**Test.** `nor_is_what_they_have_saved_over_an_uploads_file`, in a directory and in a bucket.

**Cost.** One look for each file. An upload that has lost its stamps, as in a copied store, is read once before it is deleted. A file of it that has rotted stays.
