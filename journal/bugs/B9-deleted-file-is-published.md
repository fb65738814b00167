# B9. A file that a mount is about to delete is published
Status: fixed

**Found by** a separate test of what we assume of other services, by a model.

**How it showed.** A `.nfsXXXX` became part of a version. Once it had gone, every cold load exited with 65.

**Cause.** Only downloaders' leftovers were left out.

**Fix.** So are the names that NFS, libfuse and SMB give to deleted files, and `publish` says so.

**Test.** `python/tests/sources/test_vouching.py::test_a_deleted_file_that_a_mount_still_shows_is_left_out`.

**Cost.** None.
