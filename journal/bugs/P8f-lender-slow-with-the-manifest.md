# P8f. Lenders that needed over 3 s for a manifest never helped
Status: fixed

**How it showed.** Eight idle nodes each needed 5 s to read a manifest. A denied loader exited with 65, and one that got 503 was still waiting after 120 s.
**Found by.** A separate review of [P8a](P8a-lender-that-cannot-reach-storage.md), on real processes.
**Cause.** A lender is silent while it reads a manifest, and the borrower hung up after 3 s of silence.
**Fix.** It waits 10 s for a lender's first byte. [P8g](P8g-slow-lender-after-a-silent-one.md) is left.
**Test.** `crates/relay/src/tests/stalls.rs::a_lender_may_take_longer_than_a_stall_to_read_a_manifest`, which fails without the fix.
**Cost.** The first lender that has no route to storage holds a load up for 10 s, where it was 3. Later ones cost what they did.
**Review,** by a separate review. On real processes, lenders that needed 5 s for the manifest served a loader that was denied, got 503 or had no route, in 5, 7 and 23 s. Beside two idle nodes with no route, a mistyped digest failed after 15 s where it took 6, as the cost says. No other harm was found.
