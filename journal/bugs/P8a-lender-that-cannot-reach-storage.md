# P8a. One idle node that could not reach storage failed another node's load
Status: fixed

**How it showed.** A loader's storage answered 403, and the senior idle node's 503. Four other idle nodes could read. `run` exited with 65 after 3 to 6 s.
**Found by.** A tester of the fleet, on real processes.
**Cause.** A lender stood down only after a permanent failure, so the planner named the same one until it gave up.
**Fix.** Lenders take turns (`crates/chain/src/plan/grants/turns.rs`). Those who have brought nothing for 2 s go to the back, whatever the reason, and each further turn is longer.
The wait before giving up begins again whenever a lender's first turn runs out. Under a cap, a lender takes over the debt of the one that it replaces.
**Test.** `testing/sim/tests/sim/lenders.rs::lenders_that_cannot_reach_storage_make_way_for_one_that_can` and `whole_racks_that_cannot_reach_storage_make_way_for_one_that_can`,
which fail without the fix. The first reproduction loads in 2.5 s, or in 6 s if two lenders have no route.
With P8b and P8c, 4,760 seeds of five families broke no promise, before or after. Four of `views` took much longer, and in each fewer loads failed.
**Cost.** Each silent lender that is tried costs 2 to 3 s, so a load that nobody can supply fails later: after 45 s at most if the manifest is missing. [P8d](P8d-seventeenth-lender.md) is left.
**Review,** by a tester. On real processes, loads beside lenders with 503 or no route now finish, and every hopeless load tried still ended (a mistyped digest after 28 s where it was 3 s, if all idle nodes get 503). The review found a regression: if the loader gets 503 and lenders need 2.5 s for the manifest, each is cut off after 2 s, so a load beside 35 idle nodes took 76 s where it took 7. Lenders that need 5 s for it never help, before or after.
