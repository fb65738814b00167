# P11. Two frozen borrowers stalled a healthy load for 5 minutes
Status: fixed

**How it showed.** They held all of a lender's buffer. A third borrower's errand waited for room, and was told that the lender was
still reading.
**Found by** the first reviews, of fe1f93d.
**Cause.** The wait for room had no limit, and the lender passed every probe.
**Fix.** A lender waits 1 s for room that others hold, and 5 s for room that the borrower's own address holds, and then refuses.
Nothing has been read by then. The fuzzer's `late-lenders` scene, in which lenders answer probes and never deliver, now has to
finish; it does so by the load's backstop.
**Test.** `crates/relay` `tests::lenders::a_lender_whose_room_is_held_by_frozen_borrowers_refuses_an_errand`, which fails without
the fix.
**Cost.** With slow storage, a lender whose buffer is full refuses errands that it used to queue.
**Review.** The first reproduction says "fixed". Otherwise only read.
