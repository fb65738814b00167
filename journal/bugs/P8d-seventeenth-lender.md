# P8d. A domain's seventeenth idle node gets no turn if the first sixteen cannot reach storage
Status: open

**How it showed.** In the simulator, a denied loader fails in a rack of 24 where one idle node can read, and the others get errors that may pass.
**Found by.** The fixer of [P8a](P8a-lender-that-cannot-reach-storage.md), by reading.
**Cause.** A domain names sixteen lenders to the fleet's planner, and replaces only those that stand down. No message tells it whose turn has run out.
**Fix.** Once a load is about to fail, a domain names 64 lenders, which is as many as a message takes (`plan/summary.rs`).
A node now asks all its own mates, in [the canvass](../canvass.md), so racks of 40 and 80 are served.
**Still open,** for the juniors of other domains. A manifest is borrowed from one lender at a time, for 2 s each, and a load that lacks it fails after 45 s. So about 22 are tried. A domain's 65th gets no turn for chunks either.
Lifting that limit would make a mistyped digest take 13 minutes to fail beside 400 such nodes, so it was not done.
**Test.** `testing/sim/tests/sim/lenders.rs::the_last_idle_host_of_a_large_rack_gets_a_turn`. Its rack of 24 fails without the fix, and a loader beside another rack of 59 is expected to fail.
In a rack of 20 real agents whose last alone can read, a load that failed now takes 2 s, or 38 s if it also lacks the manifest.
**Cost.** In a rack of over 17 whose idle nodes cannot reach storage, a hopeless load takes up to 45 s to fail, where it took 36.
**Review,** by a separate review. In a rack of 20 real agents whose last alone can read, loads that failed before took 2 s, or 37 s without the manifest. Hopeless loads in racks of 20 to 40 failed after 14 to 43 s, which is 1 to 10 s later than before. Each case was run once on each build.

**Tried, and not kept** ([patch](../small-rules.patch), `p8d`). Once four lenders have wasted a turn, each further first turn lasts 250 ms. Beside a rack of 59, all 16 orders were then served within 29 s, where all had failed, and the tests of lenders passed.
But that only moves the limit, to about 120 by arithmetic. And the fifth to the 22nd lender, who now have 2 s, would have less than a bucket may need for a manifest.
