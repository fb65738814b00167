# R8. A very slow lender's chunk was read again
Status: fixed

**How it showed.** On real links, a lender at 25 kB/s was given up after 15 to 18 s, in about 1 run of 8. It was not in 4 runs
since, which is too few to tell.
**Found by** the first reviews, of fe1f93d.
**Cause.** A lender that had never delivered was sent 16 KiB of ballast, and taken for fallen if that took 10 s.
**Fix.** A lender that has never carried much more answers ahead of that ballast. A domain offers no lender that it has found
slow, unless a load would otherwise fail.
**Test.** `testing/sim/tests/sim/rereads.rs::a_lender_that_was_always_slow_is_waited_for`, which fails without the fix.
**Cost.** A lender that collapses before it has carried anything is waited for, until the backstop of P1.

**Review.** Only read, and its tests were run.
