# E509. A backup of what was saved in a snapshot is overwritten by the next save
Status: open

**Found by** a separate test of the hook's fixes, by a model. 0.4.0 has it too.

**How it shows.** One command under `run hf://…` saves `tuned/` inside the snapshot. A second keeps that by `cp -r` or `mv`, and then saves there in place. No file has the first save any more, and nothing warns.

**Cause.** A command sees the user's files as symbolic links, which both tools keep as links. The new save goes through a link to the only copy. After `mv`, the hook's next call makes that link again.

**Tried.** [The hook made a hard link to each plain file of the user's, once for each command](E509-hard-links-made-once.patch). On one disk, `cp -r`, `mv` and `rm` then did as without `run`. It was not kept:

- A command's end takes such a link for a saved file, so its folder stays, which failed `test_what_is_saved_beside_our_copy_is_in_the_users_cache_and_nothing_else_is_left`.
- By reading, a command would miss the user's later change of that file, and its end would bring back one that the user had deleted.
- With the cache on another disk the link must be symbolic, so `cp -r` would still lose the file.

A note of each link's inode would let the end tell them apart, and copies would serve for another disk. Neither was built, so a fix may well be possible.

**Test.** `test_a_backup_keeps_its_bytes_when_its_original_is_saved_in_place` is expected to fail.
