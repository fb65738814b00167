# P9. A load failed after 10 or 20 s while a healthy peer was still reading for it
Status: fixed

**How it showed.** With storage that took 30 s for a chunk, a denied node exited with 65. In the first reproduction it now waits.
**Found by** the first reviews, of fe1f93d.
**Cause.** Neither the planner's clock nor the node's own asked whether anyone was making headway.
**Fix.** The planner's stops while any loader's reads are not failing, or a lender that has not failed is reading. The node's own
is now the backstop of P1.
**Test.**
`testing/sim/tests/sim/storage_views.rs::a_host_whose_storage_fails_it_waits_for_one_that_takes_half_a_minute_over_each_chunk`,
which fails without the fix.
**Cost.** The protocol gains `Blame::is_borrowing`. If its planner never concludes, a hopeless load fails after up to 6 minutes
instead of 20 s. That, and 45 s for a manifest, are still limits on how long a peer may take.

**Review.** 3,000 small simulated fleets with bad, slow or unreachable storage were played before and after, which found P9b. A bad chunk still fails a real load in 2 s. Where wrong bytes take 12 s to come, failing can now take over a minute.
