# L5k. An `evict` is undone by mounting the disk
Status: open

**How it showed.** A version is evicted while the disk is not mounted. Once it is, its copy there is listed again. No data is lost, and the copy can be evicted like any other.

**Found by.** The fixer of [L5e](L5e-late-disk-is-not-taken-up.md), by reading.

**Cause.** The agent cannot tell the file system beneath from the disk. So it removes the copy there, and [the note of an eviction with the disk off](L5f-undone-by-a-tier-that-was-off.md) is spent there too.

**Fix.** None. A note that stayed for good would reach the disk. But a copy's id tells only when its agent started, so that note would also delete what the same agent loaded later, which is worse.

**Test.** In `crates/cache/src/tests/remount.rs`: `an_eviction_while_the_disk_is_not_mounted_holds`, expected to fail.

**Cost.** None.
