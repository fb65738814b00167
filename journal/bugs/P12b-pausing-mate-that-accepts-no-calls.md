# P12b. A mate that accepted no calls, and kept pausing, held up a load for five minutes
Status: fixed

**How it showed.** `lopsided` 20000272, 20054842 and 20066984 took 280 to 322 s, on ordinary links.
**Cause.** Each pause took the mate out of the plan, so no call to it lasted long enough for an accusation. The rest of the ring answered and had nothing,
which gave the load hope, and so slowed its backstop tenfold.
**Fix.** Unanswered calls to a mate are added up over all plans. After 10 s of them, with no chunk from any peer, the ring gives no more hope (`transfer/unanswered.rs`).
Those loads now take 47 to 59 s. Calls to other domains are not counted, since a slow uplink holds them up as long.
**Test.** `testing/sim/tests/sim/seeds.rs::seeds_that_once_waited_minutes_for_a_pausing_mate_that_accepts_no_calls_pass`, which fails without the fix.
**Cost.** If a queue keeps a mate from answering for 10 s, and nothing comes for half a minute, a load reads storage with nothing failed.

**Review.** Its test fails without the fix. Of 8,000 `lopsided` seeds, none went a minute without a chunk. The rest was only read, and it was not tried on real agents.
