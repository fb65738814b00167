# E508. The next command does not find what was saved to the snapshot's path with an ending
Status: open

**Found by** a separate test of the fix of [E503](E503-saved-sibling-replaces-the-model.md), by a model. 0.4.0 does not have it.

**How it shows.** A command under `run hf://…` saves to `snapshot_download(…) + "-int8"`, and the user's cache gets that. The next command finds nothing at that path, so it converts again, or falls back to the original.

**Cause.** Each command has its own `snapshots` folder, with only the commit in it.

**Tried, and undone.** That folder got a link for each such file of the user's. The same test then lost data: `cp -r` or `mv` of the saved model kept only links, and the next save overwrote the only copy, with no warning.
Hard links would not do that, but fail where the cache is on another disk, and copies would cost each command a whole model.

**Test.** The end of `test_what_is_saved_beside_the_snapshot_is_no_part_of_it` is expected to fail.
