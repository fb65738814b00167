# P9b. A load failed without asking a sound lender, if its own storage was slow as well as wrong
Status: fixed

**How it showed.** In the simulator, with 12 s for a chunk, the load failed 10 s after it had blamed its storage.
**Cause.** A node borrows nothing while its own reads fill its link, and one read of the blamed storage had yet to end.
**Fix.** Reads of blamed storage do not count.
**Test.** `testing/sim/tests/sim/storage_views.rs::a_host_borrows_although_slow_reads_of_its_own_bad_storage_have_yet_to_end`, which
fails without the fix.
**Cost.** None.

**Review.** Found in the review of P9. A second review only read the fix, and found nothing.
