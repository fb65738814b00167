# A111. `gc` deleted checkpoints that people had saved under `chainload-uploads/`
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** An adapter in a subfolder of an upload, and a folder named `2025-06`, were published in place. `--delete-files` deleted both.

**Cause.** Any path there with a part of the form `DIGITS-DIGITS` counted as an upload.

**Fix.** A record says when such a folder was published in place. In earlier records only a folder that itself ends in a time of 19 digits counts.

**Test.** `what_people_have_saved_among_the_uploads_is_never_deleted`.

**The fix bred a bug,** which a separate test found: an upload that was published again under a second name was never deleted. Now the record of the name that uploaded it counts too, if the files are the same. The test is `test_an_upload_with_two_names_goes_with_the_last`.

**Cost.** An upload whose last version was published from it in place, with other files, is listed, and not deleted.
