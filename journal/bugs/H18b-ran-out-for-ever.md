# H18b. A copy that had once run out of space was dropped whole for one rotten chunk
Status: fixed

**How it showed.** In a test, a write met a full file system, and the copy was finished all the same, and pinned. Once a chunk had rotted, all of it was fetched again.

**Found by.** A separate review of the cache, by reading. Its fixer showed it in a test.

**Cause.** An unfinished copy that has run out of space is dropped, and the sign of that was never cleared.

**Fix.** It is cleared when the copy is sealed whole.

**Test.** `crates/cache/src/tests/mishaps.rs::a_copy_that_was_finished_after_its_tier_ran_out_is_not_dropped_for_a_rotten_chunk`, which fails without the fix.

**Cost.** None.

**Review,** by a separate review. Read, and no fault seen. On real processes a copy that was finished after its tier ran out, and then damaged, fetched just one chunk, but so it did in the earlier build, so that run does not show the fix.
