# L3a. `prefetch --tier disk` said "staged" over a write that had failed before the sync began
Status: fixed

**How it showed.** A thin volume was full for 2 s while the kernel wrote back the first half of a prefetch, and the inode was then dropped. The prefetch exited with 0. After a reboot half the chunks were rotten.

**Found by.** A separate review of the cache, on real processes.

**Cause.** `data` was opened anew for each write, and for the sync. Linux keeps a write error in the inode, which it frees once that is clean and closed. Nor does a new descriptor hear an error that another has heard.

**Fix.** One descriptor stays open from a write until the sync that covers it, and the sync goes through it (`tiers/unsynced.rs`). Past 64 such copies, or if `data` has been replaced, the chunks are read back from the device instead.

**Test.** `crates/cache/src/tests/lost_writes.rs`. The first fails without the descriptor, and without the reading back. The last fails without the fix too.

**Cost.** Up to 64 descriptors. They are open for writing, so `mount -o remount,ro` of the disk fails while a load is stalled part-way.

**Review,** by a separate review. The first script passes, and so does the same lost write under the backup of a `run`, which left 64 rotten chunks in the earlier build. With 80 stalled loads 64 descriptors were open, and none afterwards, and all 80 versions loaded after a power cut with storage down. While a load is stalled part-way, `mount -o remount,ro` of the disk now fails.
