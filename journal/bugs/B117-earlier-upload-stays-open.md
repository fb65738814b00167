# B117. Uploading again leaves an earlier, open copy
Status: open

**Found by** a separate test of the fix of [B107](B107-upload-opens-a-private-checkpoint.md).

**How it shows.** 0.4.0 uploaded a checkpoint from a private home, or its source was closed afterwards. Uploading it again makes a private copy. The first stays readable, and so does the manifest. `publish` warns, and names that folder.

**Cause.** A published upload is never changed.

**Why it is open.** Nothing records whether that copy was opened on purpose, by `--uploads-guarded` or by its owner, or came from another source that is public. To close it could lock agents out of production, as the first fix of [B108](B108-manifest-is-never-narrowed.md) did. Uploads would have to record their source and the flag.

**Test.** `python/tests/sources/test_private_uploads.py::test_uploading_again_closes_a_copy_that_is_more_open_than_its_source` is expected to fail.
