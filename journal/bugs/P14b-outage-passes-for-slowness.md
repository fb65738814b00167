# P14b. After an outage, a quick store passes for a slow one
Status: fixed

**How it showed.** Found by reading. A read that was dropped in an outage is answered when TCP next tries, perhaps after the load has ended.
The next load then kept a dead connection for minutes, where 12 s is the rule, while other nodes waited for the chunk.

**Cause.** Any late answer counted as proof of the store's pace (P14).

**Fix.** One that another read has overtaken proves nothing. One that comes first is still believed, and each quick read then halves it.

**Test.** `crates/store/src/backend/stall.rs::a_read_that_outlasts_an_outage_does_not_make_the_store_pass_for_a_slow_one`, which fails
without the fix.

**Cost.** One very slow file in a quick store is learnt only while nothing else is being read.

**Review.** Only read, and its tests were run.
