# L14g. A pinned version stayed off the disk, in silence, while another version's load waited for storage
Status: fixed

**How it showed.** The disk was full of an idle version. A prefetch had joined a load that waited for storage, and then yielded to a third version. That was served and pinned, but was not written to disk, and a reboot lost it.

**Found by.** A separate review of the cache, on real processes.

**Cause.** Since [L14b](L14b-backup-evicts-the-base.md) a backup waits until every load has copied what the node has. The record of that was cleared when any claim on the copy ended, though its load went on.

**Fix.** Only the last claim closes a copy.

**Test.** `crates/cache/src/tests/disk_prefetch.rs::a_load_that_a_prefetch_has_left_keeps_no_other_version_off_the_disk`, which fails without the fix.

**Cost.** None.

**Review,** by a separate review. The first script passes, and fails on the earlier build. 140 s of concurrent loads, prefetches, pins, evictions and restarts broke no check.
