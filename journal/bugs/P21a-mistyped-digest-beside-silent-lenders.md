# P21a. A mistyped digest hangs while mates retry it, if the idle nodes have no route to storage
Status: fixed

**How it showed.** Two idle nodes had no route to storage. One node loaded a digest that was not published, and three mates tried it again and again with a `--timeout` of 8 or 10 s.
The first was still waiting after 100 s in 3 of 3 runs, as it was before the fixes of [P8a](P8a-lender-that-cannot-reach-storage.md) and [P21](P21-bad-source-retried-by-others.md). With no retries it fails after 15 s, and with one or two mates in under 25 s.
**Found by.** A separate review of those fixes, on real processes.
**Cause.** Each new load has a new `ManifestFetcher`, which has not yet waited for a lender in vain, so it reports a silent one as reading.
`inquire` in `crates/chain/src/plan/fleet.rs` then sets the wait before giving up back to zero, and sends `Wait`, which suspends each member's own limit of 45 s.
**Fix.** A node's next load inherits what the last has learnt: that a lender was waited for in vain, or that cancelled loads have waited 10 s between them (`member/manifest_fetcher.rs`).
The planner does not disregard such reports, since that would also cut off a large manifest that is arriving slowly.
**Test.** `testing/sim/tests/sim/lenders.rs::a_load_without_a_manifest_fails_although_mates_retry_it_beside_silent_lenders`, which fails without the fix. There storage denies the loaders the manifest.
On real processes, the load beside three retrying mates now fails after 15 s.
**Cost.** Each node that joins in can still hold the others up once, for 10 to 20 s. A load that is retried at once gives lenders the shorter turns of [P8g](P8g-slow-lender-after-a-silent-one.md).
**Review,** by a separate review. On real processes, a mistyped digest beside two silent lenders and three retrying mates failed after 22 and 32 s, where the earlier build was still waiting at 90. Loads that followed cancelled ones beside a slow lender were served about as often as before. On both builds, one that begins just as a silent lender has failed can exit with 65 after 2 to 4 s, although that lender has recovered.

**What it left.** A load that fails although a silent lender has just recovered is [P8g](P8g-slow-lender-after-a-silent-one.md).
