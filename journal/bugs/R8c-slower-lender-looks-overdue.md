# R8c. A lender that was slower than its borrower looked long overdue
Status: fixed

**Found by** an outside checker, on uneven links behind queues of 1.2 s. It was never released.

**How it showed.** With no fault, a rack read a chunk twice, about 5 s apart. That stretch did so in none of 14 more runs. With fewer loaders, so that more nodes lend, it did in 4 of 12.

**Cause.** A borrower took a read back after 5 s and twenty times what *its own* reads take. A lender's link may be far slower, and in three of the four the lender had begun a load of its own.
The simulator excused any lent read by the same yardstick, which hid this in two existing tests.

**Fix.** What is usual is also what that lender has taken, or before its first chunk, what its link's peak rate allows. The plan names that rate for lenders in the same domain.
A lender of which neither is known, or that has begun to load, is waited for. [The journal](../overdue-reads.md) has the options.

**Test.** `a_slower_lender_behind_a_deep_queue_is_waited_for`, `a_lender_that_was_always_slow_is_waited_for` and `a_lender_that_was_always_slow_is_not_drowned_in_ballast`. All three fail without the fix.

**Cost.** The protocol gains `Plan::lender_peaks`. If a lender of another domain, or one that has never carried anything, collapses during its first read, only a planner's verdict or a hedge ends the wait ([P6i](P6i-collapsed-lender-with-no-past.md)).
A lender's traffic for other versions, or a way to storage that was always slower than its link, must still fit within the factor of twenty.
