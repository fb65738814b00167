# L5k. An `evict` is undone by mounting the disk
Status: partly fixed

**How it showed.** A version is evicted while the disk is not mounted. Once it is, its copy there is listed again. No data is lost, and the copy can be evicted like any other.

**Found by.** The fixer of [L5e](L5e-late-disk-is-not-taken-up.md), by reading.

**Cause.** The agent cannot tell the file system beneath from the disk. So it removes the copy there, and [the note of an eviction with the disk off](L5f-undone-by-a-tier-that-was-off.md) is spent there too.

**Fix.** The agent remembers what was evicted and has not been loaded since, and removes such a copy from a disk that is mounted under it. It spares one that is pinned there, or that was put there or staged after the eviction.

**Test.** In `crates/cache/src/tests/remount.rs`: `an_eviction_reaches_a_disk_that_is_mounted_under_the_same_agent` fails without the fix. The test after it shows what is spared.

**Cost.** The agent cannot tell one disk from another, so the older copy goes from any that is mounted there.

**Still open.** If the agent restarts before it sees the disk, the copy is back. `an_eviction_while_the_disk_is_not_mounted_holds` is expected to fail.

**Tried, and not kept.** Every `evict` left a note for the disk that stayed for good, and the ids of new copies were raised above the time of each note. That passed the test above.
But then the clock was set back an hour, and one start could not see `--state-dir`. A version that this agent staged and pinned was deleted by the next, on a disk that had never been away.
The note also failed the test of what is spared. A lost copy is worse than one too many.

**Review,** by a tester. An `evict` before a late mount removed the copy on that disk, and spared one that was pinned there or loaded again. But a backup of the tier's folder that was made before an `evict`, and renamed into place after it, lost that version, 4 times of 4, where the earlier build kept it.
