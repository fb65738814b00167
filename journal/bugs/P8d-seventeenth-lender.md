# P8d. A domain's seventeenth idle node gets no turn if the first sixteen cannot reach storage
Status: open

**How it showed.** In the simulator, a denied loader fails in a rack of 24 where one idle node can read, and the others get errors that may pass.
**Found by.** The fixer of [P8a](P8a-lender-that-cannot-reach-storage.md), by reading.
**Cause.** A domain names sixteen lenders to the fleet's planner, and replaces only those that stand down. No message tells it whose turn has run out.
**Fix.** None has been tried. It needs such a message, or lenders that report passing failures.
**Test.** `testing/sim/tests/sim/lenders.rs::the_last_idle_host_of_a_large_rack_gets_a_turn`, which is expected to fail.
**Cost.** None.
