# P6e. A lender that was known to be fast was no longer given up behind a deep queue
Status: fixed

**How it showed.** After [R8a](R8a-slow-lender-drowned-in-ballast.md), 21 of the 648 collapses of [P6](P6-collapsed-loader.md) passed 10 s, where 12 had. All 12 with a lender, a queue of 4 s and chunks of 4 MiB did, where one had.
**Cause.** A lost call condemned no lender that had yet to deliver, since it might always have been slow.
**Fix.** It does if that lender has told us of a peak rate of at least half our own (`member/probe.rs`). Now 16 pass 10 s, 7 of them with such a lender.
Only its planner and its takers are told that rate, so other borrowers still wait: see P6.
**Test.** `crates/chain/src/member/probe.rs::a_lost_call_condemns_only_a_lender_that_is_known_to_be_fast`, which fails without the fix.
**Cost.** None seen.

**Review.** Its unit test fails without the fix. The 648 collapses were not counted again. In 144 simulated loads in a rack of two, whose lender fell to a tenth, 7% or a 160th, the fix changed nothing, and condemned nobody falsely.
So beyond its unit test, it was only read. In that rack, a lender at a 160th still stretched a load of 7 s to as much as 51, with short queues too, as at 58ed6a6: that is [P6](P6-collapsed-loader.md).
