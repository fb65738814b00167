# H6a. On a disk that had turned read-only, one load evicted every copy
Status: fixed

**How it showed.** Three versions were staged, with no room for a fourth. After `remount,ro`, one `run` of a fourth took all three out of `ls`, and none loaded with storage down. Once the disk was writable they were deleted.

**Found by.** A separate review of the cache, on real processes.

**Cause.** A victim that cannot be removed keeps its space, [so another is chosen](H19-victim-that-cannot-go.md). On such a disk none can be.

**Fix.** A backup or a prefetch makes and removes a small file just before it evicts from the disk. If that fails, other than for lack of space, it evicts nothing and fails with that error.

**Test.** `crates/cli/tests/cluster/local/disks/failures.rs::a_read_only_disk_loses_no_copy_to_a_load_or_a_prefetch`, which fails without the fix.

**Cost.** That file, once for each eviction, and every 10 ms while a prefetch waits for its victims to go. A prefetch that is queued for such a disk's space fails, where it waited for its timeout.

**Review,** by a separate review. The first script passes. A disk that had been shut down, or made immutable, lost no copy to a load or a prefetch, and one that was full still evicted. 45 read-only spells under a random load with power cuts undid nothing that had been confirmed.
