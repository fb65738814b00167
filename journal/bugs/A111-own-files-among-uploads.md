# A111. `gc` deleted checkpoints that people had saved under `chainload-uploads/`
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** An adapter in a subfolder of an upload, and a folder named `2025-06`, were published in place. `--delete-files` deleted both.

**Cause.** Any path there with a part of the form `DIGITS-DIGITS` counted as an upload.

**Fix.** A record says when such a folder was published in place. In earlier records only a folder that itself ends in a time of 19 digits counts.

**Test.** `what_people_have_saved_among_the_uploads_is_never_deleted`.

**Cost.** An upload whose last version was published from it in place is listed, and not deleted.
