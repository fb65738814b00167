# L5k. An `evict` is undone by mounting the disk
Status: fixed

**How it showed.** A version is evicted while the disk is not mounted. Once it is, its copy there is listed again. No data is lost, and the copy can be evicted like any other.

**Found by.** The fixer of [L5e](L5e-late-disk-is-not-taken-up.md), by reading.

**Cause.** The agent cannot tell the file system beneath from the disk. So it removes the copy there, and [the note of an eviction with the disk off](L5f-undone-by-a-tier-that-was-off.md) is spent there too.

**Fix.** None. Two were tried, and each could lose a copy.

**Test.** In `crates/cache/src/tests/remount.rs`: `an_eviction_while_the_disk_is_not_mounted_holds`, expected to fail.

**Cost.** None.

**Tried, and undone.** The agent remembered what was evicted, and removed such a copy from a disk that was mounted under it, unless that was pinned or its files had changed since. The review below is of that.
It deleted a copy from a backup that was moved into place. The agent cannot tell a mounted backup from its own disk, so no rule spares one and not the other.
`a_backup_that_is_moved_into_place_after_an_eviction_keeps_its_copies` fails with that fix.

**Tried, and not kept.** Every `evict` left a note for the disk that stayed for good, and the ids of new copies were raised above the time of each note. That passed the test above.
But then the clock was set back an hour, and one start could not see `--state-dir`. A version that this agent staged and pinned was deleted by the next, on a disk that had never been away.
A lost copy is worse than one too many.

**Review,** by a separate review. An `evict` before a late mount removed the copy on that disk, and spared one that was pinned there or loaded again. But a backup of the tier's folder that was made before an `evict`, and renamed into place after it, lost that version, 4 times of 4, where the earlier build kept it.

**Review,** by a separate review. By reading, the two tests that were removed tested only the fix that was undone. The bug keeps its expected failure, and the new test guards the backup that the fix lost.

**Closed** with [pins in one file](../pins-in-one-file.md). Each folder has an id, so the agent knows that its disk is away, and `evict` fails. A folder that was replaced is told when it returns. The expected failure passes unchanged, and so does the test of a backup.
