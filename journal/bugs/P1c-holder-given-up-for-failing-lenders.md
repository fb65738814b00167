# P1c. A slow node gave up a sound holder again and again, for lenders that could not read
Status: fixed

**How it showed.** In the simulator, a denied node whose link took 4 s over a chunk needed 368 s for a load of 64 s.
**Cause.** A late fetch was moved to storage whenever its chunk was granted, however often those reads had failed.
**Fix.** The doubling wait of P1b applies here too.
**Test.** `testing/sim/tests/sim/storage_views.rs::a_slow_host_does_not_give_up_a_holder_again_and_again_for_lenders_that_fail`,
which fails without the fix.
**Cost.** A node whose reads are all failing leaves a crawling peer for storage later.

**Review.** Found in the review of P1. A second review only read the fix, and found nothing.
