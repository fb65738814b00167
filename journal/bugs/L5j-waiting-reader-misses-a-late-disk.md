# L5j. A reader that was already waiting did not see a disk that was mounted late
Status: fixed

**How it showed.** With storage down, `run` waited out its timeout for a manifest, while `ls` said "on disk".

**Found by.** A separate review of the disk fixes, on real processes.

**Cause.** Nothing told the search that the cache had gained the version.

**Fix.** Taking up a disk announces its versions, so their loads look at the cache again.

**Test.** `crates/cli/tests/cluster/local/disks/failures.rs::a_reader_that_waits_for_storage_is_served_from_a_disk_that_is_mounted_meanwhile`, which fails without the fix.

**Cost.** None.

**Review,** by a separate review. The first script passes. With storage down, a waiting `run --early`, prefetches to RAM and to disk, and 12 readers of a disk with 90 versions were all served once it was mounted. So were a `run` and prefetches that already had the manifest; with a prefetch stuck on storage that hung, the disk was taken up after 6 s.
