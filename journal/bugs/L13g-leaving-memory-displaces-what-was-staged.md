# L13g. Part of a version that was leaving memory displaced a whole staged copy
Status: fixed

**How it showed.** An interrupted `run` had left 4 of 17 MB in memory. When another load needed that room, a staged version was deleted from the full disk to save them.

**Found by.** A separate review of the disk fixes, on real processes.

**Cause.** The backup of a victim could displace any copy that no load was waiting for.

**Fix.** A part displaces nothing, and a whole victim only what is neither staged nor in use.

**Test.** `crates/cache/src/tests/disk_prefetch.rs::part_of_a_version_that_leaves_memory_displaces_no_staged_copy`, which fails without the fix.

**Cost.** Such a part is lost if the disk is full.

**Review,** by a separate review. The first script passes. A whole version that left memory displaced no staged copy either, and a part was still kept when the disk had room.
