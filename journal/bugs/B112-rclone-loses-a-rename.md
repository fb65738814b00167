# B112. A confirmed tag never reaches the store behind an rclone mount
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** With `--vfs-write-back 0s`, 10 of 10 confirmed tags were missing. Their files were there, under their drafts' names.

**Cause.** rclone 1.60 begins to send a file when it is closed, and a rename that comes then changes only its cache.

**Fix.** On rclone's mounts a draft is renamed before it is closed. Elsewhere that would let an error at `close` empty an entry ([L7d](L7d-error-at-close-empties-an-entry.md)). On rclone the old entry stayed when the store behind it was full.
Holding a second descriptor did not help, nor did writing through that after the rename. To open the draft, as a test for a cache, takes 5 s on a mount that has none.

**Test.** `python/tests/sources/test_mounted_stores.py::test_a_mount_that_sends_files_at_once_loses_no_tag`.
