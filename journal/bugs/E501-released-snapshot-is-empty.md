# E501. After `--release-when-ready`, `snapshot_download` returns an empty folder
Status: fixed

**Found by** a separate test of the clients, by a model. 0.4.0 does not have it.

**How it showed.** The lease had been given up, and the user's own agent had left. Offline, the call then succeeded with no files.

**Cause.** The hook counts a weak lease as a lease, and took the files of a folder that had gone for the whole commit.

**Fix.** Once our folder has gone, every file of the commit must come from the user's cache or the hub, or the call raises. One with `local_files_only` and no `allow_patterns` gets what the user's cache has of it, if anything, for [E400's reason](E400-snapshot-lacks-files-while-the-hub-fails.md).

A separate test broke two earlier fixes. With the call left to the client, it got files of the user's older commit. With the client held to our commit, it got a snapshot with no weights.

A third test found two holes: empty subfolders counted as files, and a copy of 0.4.0's raised before the user's cache was looked at.

**Tests.** `test_a_copy_that_has_gone_keeps_its_commit`, and `test_a_copy_that_has_gone_leaves_no_empty_tree_to_be_taken_for_it`.
