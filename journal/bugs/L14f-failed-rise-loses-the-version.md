# L14f. A move to the accelerator that ran out of space lost the version
Status: fixed

**How it showed.** The accelerator's file system was smaller than its cap. After `run --tier accel` of a spread version only half of it was left, and with storage down it could not be loaded.

**Found by.** A separate review of the cache, by reading. Its fixer showed it on real processes.

**Cause.** A copy that has run out of space is dropped, here with the files that had been moved into it. The waiting load then evicted the rest.

**Fix.** A move that fails puts those files back. A load tries it once, and then fails. A later one may try again.

**Test.** `crates/cache/src/tests/rising.rs::a_rise_that_runs_out_of_space_leaves_the_version_as_it_was`, which fails without the fix.

**Cost.** The load fails even if the error has passed, and only the log has its cause. The files that moved are hashed again.

**Review,** by a separate review. With storage down, 491 moves ran out of space beside 133 plain and early readers, which all got the right bytes; the build before lost the version at the first. With room, 24 runs with kills at the renames lost nothing. If the agent is killed during a move that lacks space, the next load still loses the files that had moved (10 of 10, as before).

**After the review.** A start now moves the files back, not on, if that makes the old copy whole and the new one has no reader. `a_rise_that_is_cut_short_by_a_restart_needs_no_more_room_to_be_served` fails without that.
The separate review's script then lost nothing in 18 kills. So a restart undoes a move: it must be made again, which for a version that has been pinned meanwhile [may wait](L14c-rise-is-not-planned.md).

**Review,** by a separate review. On real processes, with storage down and too little space, none of 36 kills at a rename or a mark lost the version, nor did 12 second kills during the start that moves the files back. With room, 30 runs served it whole, also when pinned or asked for in the accelerator.

**Review,** by a separate review. After the second fix, 12 kills during a move that lacked space lost nothing with storage down, where the earlier build lost the version in 5 of 6. So it was in 30 runs with room, and in 30 more of which 20 killed the next start too; in those 30 the version then moved up again. By reading, the older test is unchanged but for a shared helper.
