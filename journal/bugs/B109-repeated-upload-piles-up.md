# B109. Repeating an upload stores another whole copy
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A nightly `publish hf://... --upload` of an unchanged commit added a copy each time, and `gc` kept them all.

**Cause.** Each upload gets a new folder, which became one more place of the version.

**Fix.** If that version has an upload with the same readers, which reads back the same, that one is published again and the new one is deleted. A download's digest is known only once it has been read, so one way serves both kinds.

**The fix bred a bug,** which a separate test found: an upload whose file had become a link to the source counted as a copy, and the real one was deleted. One with a link no longer counts. The test is `test_an_upload_that_has_become_a_link_is_no_copy`.

**Test.** `python/tests/sources/test_private_uploads.py::test_a_repeated_upload_is_stored_once_unless_the_first_is_spoilt` and `test_a_repeated_download_is_stored_once_in_a_bucket`.

**Cost.** The bytes are still copied. A login that may not delete leaves the new copy, with a warning.
