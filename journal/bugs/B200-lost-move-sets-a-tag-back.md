# B200. A tag went back if its last move's file was lost
Status: fixed

**Found by** a separate test of the fix for [B104](B104-live-backup-loses-a-tag.md), by a model.

**How it showed.** The last `NAME@TAG@moves@N` was gone from `.chainload/tags/`. `resolve` warned, printed the earlier version, and exited with 0.

**Cause.** A head without its move gave way to the highest move below it, since a backup that caught the tag in mid-move has the very same files.

**Fix.** The two need not be told apart if the new version is the answer to both. So the head has a copy of its move, as white space that 0.4.0 passes over, and the next writer puts the file back.
A head of 0.4.0's has no copy, and gives an error, as it did there. `gc` and `versions` no longer read tags by a stricter rule of their own.

If `N.taken` is gone too, the store is just a backup whose files were listed before the move began. That may lack the new version, so the earlier move counts.

**Wrong guess.** Heads first had the length of their contents. An rclone mount remembers a file's size, and failed to read one that had shrunk. They are now padded.

**Test.** `test_a_tag_whose_last_move_is_lost_gives_no_earlier_version` and the one after it.

**Cost.** A head takes 1,280 bytes, and a move makes one more read.
