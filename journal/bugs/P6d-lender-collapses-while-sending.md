# P6d. A lender that collapsed after it had read a chunk held up its borrower for 20 s
Status: fixed

**How it showed.** In the outside check's `collapse`, after [P6c](P6c-collapsed-lender-with-a-short-queue.md), two lent chunks of 1 MiB crawled out of an idle planner until the rig mended its link.
With the trials changed so that such a planner always collapses in mid-load, 6 of 80 passed 10 s. On the same seeds, none now does.
**Cause.** The lender had no read left to count, and its planner still left a queue of under 2 s to the probe, as if it could not see the chunk move.
**Fix.** While all that is coming is from one lender, and comes steadily, it is judged as any peer (`member/load.rs`). Its unfinished reads excuse it for as long as a link that has not fallen needs for them, up to 5 s (`health/meter.rs`).
**Test.** `crates/chain/src/member/load.rs::a_lender_whose_bytes_are_coming_is_judged_as_any_peer`, and one in `meter.rs`, which fail without the fix.
The simulator does not show it, since its lenders read and send at the same time.
**Cost.** None seen, in 8,000 `tenth` seeds.

**Review.** Both tests fail without the fix. It was in the runs of [P6c](P6c-collapsed-lender-with-a-short-queue.md)'s review. One test of a fall did not ask for the meter's excuse: [R1d](R1d-unseen-reads-look-like-a-fall.md).
