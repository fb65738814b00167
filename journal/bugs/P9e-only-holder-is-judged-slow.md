# P9e. A load that storage refuses fails if the only node that can help is judged slow
Status: fixed

**How it showed.** `chainload-sim replay 25002125 --family views`: storage refuses four of five nodes, and a load fails at 7.0 s, while chunks are still reaching it. The fifth is healthy, and holds the whole version.
**Found by.** A sweep of fresh seeds. It was not tried on real processes.
**Cause.** From the trace: the fifth node has finished at 3.8 s, and also lends a second version. At 5.4 s its domain's planner judges it slow, reports the chunks that only it holds as lost, and names no lender.
Every loader has blamed its storage, so the fleet's planner sees `Hope::Nobody`, and gives up 1.5 s later (`plan/grants/inquiry.rs`). The fifth node hears each `Check`, but is no longer loading, and does not answer. Why it was judged slow was not traced.
**Fix.** What a slow member holds no longer counts as missing (`plan/fleet.rs`).
**Test.** `a_refused_load_waits_for_the_only_holder_although_that_is_judged_slow`, in `testing/sim/tests/sim/seeds.rs`, plays 32 orders. Since busy nodes stopped lending, it passes without the fix too. While they still lent, 9 of 100 orders failed without it, and none with it.
`no_load_is_given_up_for_chunks_that_a_slow_member_holds`, in `plan/fleet.rs`, checks the rule itself.
**Cost.** None.
