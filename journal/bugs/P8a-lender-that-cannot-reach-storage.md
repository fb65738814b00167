# P8a. One idle node that could not reach storage failed another node's load
Status: fixed

**How it showed.** A loader's storage answered 403, and the senior idle node's 503. Four other idle nodes could read. `run` exited with 65 after 3 to 6 s.
**Found by.** A separate review of the fleet, on real processes.
**Cause.** A lender stood down only after a permanent failure, so the planner named the same one until it gave up.
**Fix.** Lenders take turns (`crates/chain/src/plan/grants/turns.rs`). Those who have brought nothing for 2 s go to the back, whatever the reason, and each further turn is longer.
The wait before giving up begins again whenever a lender's first turn runs out.
**Test.** `testing/sim/tests/sim/lenders.rs::lenders_that_cannot_reach_storage_make_way_for_one_that_can` and `whole_racks_that_cannot_reach_storage_make_way_for_one_that_can`,
which fail without the fix. The first reproduction loads in 2.5 s, or in 6 s if two lenders have no route.
With P8b and P8c, 4,760 seeds of five families broke no promise, before or after. Four of `views` took much longer, and in each fewer loads failed.
**Cost.** Each silent lender that is tried costs 2 to 3 s, so a load that nobody can supply fails later. [P8d](P8d-seventeenth-lender.md) is left, and so was [P21a](P21a-mistyped-digest-beside-silent-lenders.md).
**Review,** by a separate review. On real processes, loads beside lenders with 503 or no route now finish, and every hopeless load tried still ended (a mistyped digest after 28 s where it was 3 s, if all idle nodes get 503). The review found a regression: if the loader gets 503 and lenders need 2.5 s for the manifest, each is cut off after 2 s, so a load beside 35 idle nodes took 76 s where it took 7. Lenders that need 5 s for it never help, before or after.
**After the review.** A lender that is reading a manifest keeps its turn, whether or not the borrower blames its own storage. A new lender no longer waits out the last one's debt under a cap,
which had cost a hopeless load 3 s for each idle node. So its first chunk is beyond the cap, as in [P7d](P7d-first-chunks-beyond-the-cap.md), and the test of that debt is gone.
`testing/sim/tests/sim/lenders.rs::a_lender_that_is_slow_with_the_manifest_keeps_its_turn` and `a_cap_does_not_hold_up_the_failure_of_a_load_that_nobody_can_supply` fail without these.
The loads of the review beside 35 idle nodes now take 5 s, and 16 s to fail. With P8e, 1,500 seeds each of `views` and `roomy` broke no promise, and took as long as before.
See also [P8e](P8e-lender-held-back-by-the-cap.md), [P8f](P8f-lender-slow-with-the-manifest.md) and [P8g](P8g-slow-lender-after-a-silent-one.md).
**Review,** by a separate review. After the second fix, on real processes, the load beside 35 idle nodes took 5 s, and the changed file failed after 16 s. Loads beside one to three lenders with no route finished, in up to 41 s if other nodes kept retrying. A mistyped digest was still waiting after 100 s when no idle node had a route and three mates kept timing out and retrying, as it was before any fix, so 45 s is no bound.
