# L6e. Half a second of read errors made a disk copy unusable until a restart
Status: fixed

**How it showed.** With storage down, a `run` that met 0.5 s of EIO waited out its timeout, and so did later ones. The idle scrub could put off a whole copy in the same way.

**Found by.** A separate review of the cache, on real processes.

**Cause.** A chunk that gave an error was left for [the next agent](L6-read-error-deletes-disk-copy.md).

**Fix.** Such chunks are read again within a second, and then after pauses that double up to about a minute. One that verifies is held again, and a load that is waiting takes it.

**Test.** `crates/cli/tests/cluster/local/disks/failures.rs::a_load_that_has_only_its_disk_finishes_once_that_can_be_read_again`, and
`crates/cache/src/tests/review.rs::chunks_that_could_not_be_read_are_held_again_once_they_can_unless_they_have_rotted`. Each fails without the fix.

**Cost.** A bad sector is read about once a minute, until its chunk is written anew. Chunks come back one at a time, and a load that needs them reads them again.

**Review,** by a separate review. The first script passes. With EIO injected into reads, and the power cut during the errors or after them, the version loaded from disk with storage down. Real bad sectors were not tried.
