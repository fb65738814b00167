# B200. A tag goes back if its last move's file is lost
Status: open

**Found by** a separate test of the fix for [B104](B104-live-backup-loses-a-tag.md), by a model.

**How it shows.** The last `NAME@TAG@moves@N` is gone from `.chainload/tags/`. `resolve` warns, prints the earlier version, and exits with 0.

**Cause.** A head without its move gives way to the highest move below it. A backup that caught the tag in mid-move has the very same files.

**Tried.** An error, as in 0.4.0, takes the tag down in such a backup: that is B104. `gc` and `versions` do refuse, as do lookups on a FUSE mount.

**Test.** `test_a_tag_whose_last_move_is_lost_gives_no_earlier_version`. A fix must also change the first case of `test_a_backup_whose_head_is_newer_than_its_moves_has_the_tag`, or tell the two apart.
