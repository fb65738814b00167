# P24a. A reader that must evict waits for a prefetch's copying between the memory tiers
Status: fixed

In 0.3.0 [a copy never moves](../copies-never-move.md). A plain reader evicts beside a demotion as beside any other load, and may so evict a version that a wait would have spared. The test passes. What follows is from before that.

**How it showed.** In a test, a prefetch had begun to demote 2 GiB. A reader that needed only an idle version's room was made to wait for that copy. So is a reader of a spread version that [is moving up](L14a-version-evicted-for-itself.md).

**Found by.** The fixer of [P24](P24-reader-waits-for-a-prefetchs-move.md), by reading.

**Cause.** A version is charged in both tiers while it moves, so a plan that was made then could evict for room that is about to be free. Admission waits instead, even under `--no-wait`.

**Fix.** None tried. Letting such a reader evict at once would trade a wait of one copy in memory for versions that are lost for no need. A demotion cannot be called off.

**Test.** `crates/cache/src/tests/big_moves.rs::a_reader_that_must_evict_does_not_wait_for_a_prefetchs_demotion` is expected to fail.
