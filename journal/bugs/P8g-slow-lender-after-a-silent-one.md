# P8g. A lender that is slow with a manifest is taken for one that cannot reach storage
Status: open

**How it showed.** In the simulator, 24 idle nodes have no route to storage, and 12 need 2.5 s for the manifest. A loader whose own reads fail is still without it after a minute.
**Found by.** The fixer of [P8f](P8f-lender-slow-with-the-manifest.md), by reading.
**Cause.** Both kinds are silent. Once one has been waited for in vain, the rest get first turns of 2 s, so that a hopeless load ends. None is waited for beyond 10 s.
**Fix.** None has been tried. A lender would have to say that bytes are arriving, which changes the protocol.
**Test.** `testing/sim/tests/sim/lenders.rs::a_lender_that_is_slow_with_the_manifest_keeps_its_turn_after_a_silent_one`, which is expected to fail.
**Cost.** None.
