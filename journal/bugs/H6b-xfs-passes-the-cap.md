# H6b. On XFS the disk tier passed its cap
Status: fixed

**How it showed.** Two versions of 160 MiB took up to 646 MiB, under a cap of 330.

**Found by.** A separate review of the cache, on real processes.

**Cause.** `data` grew with each chunk, and XFS reserves space beyond the end of a file that grows.

**Fix.** `data` is made at its full length, as a hole.

**Test.** `crates/cache/src/tests/review.rs::data_on_disk_does_not_grow_as_it_is_written`, which fails without the fix. The separate review's script, on XFS, passes.

**Cost.** If an unfinished copy loses its marks, the next agent reads all of it back, and not only as far as it was written.

**Review,** by a separate review. The first script passes on XFS, with 320 MiB used under a cap of 330. But the length of `data` no longer shows that a copy is unfinished, so after the folder had been replaced by an earlier state of itself, a sync marked holes as synced, and they were listed as on disk even after a reboot.

That is fixed as [L5g](L5g-old-folder-is-believed-of-the-new.md).
