# L14f. A move to the accelerator that ran out of space lost the version
Status: fixed

**How it showed.** The accelerator's file system was smaller than its cap. After `run --tier accel` of a spread version only half of it was left, and with storage down it could not be loaded.

**Found by.** A tester of the cache, by reading. Its fixer showed it on real processes.

**Cause.** A copy that has run out of space is dropped, here with the files that had been moved into it. The waiting load then evicted the rest.

**Fix.** A move that fails puts those files back. A load tries it once, and then fails. A later one may try again.

**Test.** `crates/cache/src/tests/rising.rs::a_rise_that_runs_out_of_space_leaves_the_version_as_it_was`, which fails without the fix.

**Cost.** The load fails even if the error has passed, and only the log has its cause. The files that moved are hashed again.
