# N502. A freeze of 20 s at the only holder failed the loads that it fed through a mate
Status: fixed

**Found by** a separate test of the core, by a model. 0.4.0 has it too.

**How it showed.** A version's files had gone from the store, and its only holder froze in mid-load. The mate that fetched from it waited. Four of five others exited with 65, after 8 to 21 s. A cut or a restart of 20 s did the same. That breaks promises 6 and 12.

**Cause.** [N407](N407-holders-restart-fails-loads.md)'s fix held up the inquiry for only 15 s. It also needed a proof that the supplier had failed, which at first only the planner has.

**Fix.** The inquiry is held up for 25 s. That begins as soon as a peer falls silent in the middle of a fetch, and lasts while a chunk that was broken off is still lacking. The mate asks around meanwhile, so that the two waits do not add up.

| simulated: plays of 72 in which a load fails, for a freeze, cut or crash of 20 s | |
| --- | --: |
| Before | 72 |
| 25 s for 15 | 32 |
| And a fetch that was broken off counts | 4 |

Counting the silent peer cured the freezes that were left. On real processes, no load failed in eight plays.

The longer wait at first made `crowded` 61410 take over a minute to fail, since a supplier that gave wrong bytes was waited for too. Such a one no longer is.

**Cost.** A hopeless load fails up to 25 s later if a supplier has stopped. With the holder gone for good, real loads failed after 28 to 37 s.

**Test.** `loads_that_a_mate_feeds_wait_20_seconds_for_the_only_holder_and_not_for_ever`, in `testing/sim/tests/sim/absent_helpers.rs`.
