# E501. After `--release-when-ready`, `snapshot_download` returns an empty folder
Status: fixed

**Found by** a separate test of the clients, by a model. 0.4.0 does not have it.

**How it showed.** The lease had been given up, and the user's own agent had left. Offline, the call then succeeded with no files.

**Cause.** The hook counts a weak lease as a lease, and took the files of a folder that had gone for the whole commit.

**Fix.** Once our folder has gone, the client answers, at our commit. At first it answered by the branch, and a separate test then got files of an older commit from the user's cache.

**Test.** `test_a_copy_that_has_gone_keeps_its_commit`.
