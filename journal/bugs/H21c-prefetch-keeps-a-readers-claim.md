# H21c. A prefetch that has joined a cancelled reader's load does not yield
Status: fixed

**How it showed.** A `run` was loading a version when a prefetch of it began, and then the `run` was cancelled. A reader of another version, which needed that
space, waited for the whole prefetch, or with `--no-wait` exited with 75. It was so at fe1f93d too.

**Cause.** The loads of a version share one transfer, which held the claim of the first. So the cache still took the version for a reader's.

**Fix.** A transfer that a reader began ends when no reader waits for it. The prefetches then begin another, with their own claim.

**Test.** `crates/cli/tests/cluster/local/meetings.rs::a_prefetch_that_has_joined_a_cancelled_readers_load_still_yields`, which fails without the fix.

**Cost.** Such a prefetch is interrupted once, as when it yields. It keeps its chunks.

**Review.** Killed one reader, two in turn, and an early one, after a prefetch had joined. A `--no-wait` reader of another version got in each time, and rightly did not
while a second reader still waited. The prefetch ended later.

**Second review.** A `run` was killed under a prefetch 37 times, plain and `--early`, on one to three agents, with reads in flight at a slow store that logged each.
Every prefetch ended, and every byte was read exactly once.
