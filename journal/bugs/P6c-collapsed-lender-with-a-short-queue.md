# P6c. A collapsed lender with a short queue held up its borrower for 18 s
Status: fixed

**How it showed.** In the outside check's `collapse`, an idle planner fell to 1 Mbit/s and lent a read of 1 MiB. Its borrower waited until that had come in and gone out again: in 3 of 24 such trials, for 11 to 18 s.
**Cause.** Nobody measured a lent read, so a queue of under 2 s was left to the borrower's probe. That sent enough ballast only once, and the borrower's own next read, or a moment's refusal, used up that chance.
Behind a queue of 1 s the probe needs 16 s anyway.
**Fix.** A lender counts the reads that it is making. One that takes seconds is a crawl like any other, which its queue or its self-test can prove a fall (`health/crawl.rs`).
It goes on planning for the fleet meanwhile, since it needs its lines for that. A borrower takes its word at once, and probes as often as it needs to.
**Test.** `testing/sim/tests/sim/collapses.rs::a_collapsed_lender_with_a_short_queue_finds_that_out_for_itself`, which fails without the fix.
`a_collapsed_lender_goes_on_planning_for_the_fleet_while_it_lends`, added after the review, fails if it stops planning: 38 s against 9.
**Cost.** A lender whose storage is very slow tests its link as a loader does, and can be fooled in the same ways ([R1](R1-false-fall.md)). A queue of 4 s is still [P6](P6-collapsed-loader.md).

**Review.** Its test fails if a lender does not count its reads. It passes if the lender stops planning meanwhile. No proof was false in 864 simulated runs with a lender at 6% to 20%, half of them with very slow storage.
On real agents at a load of 170 to 200, three plays each of `collapse` and `collapse-pair` passed 10 s once, by 0.2 s, beside a collapsed fellow loader.
