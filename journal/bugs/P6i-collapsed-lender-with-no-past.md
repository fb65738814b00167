# P6i. A collapsed lender that has never carried anything is waited for
Status: fixed

**Found by** a separate test of the agents, by a model. 0.3.0 has it too.

**How it shows.** One node loads, and five idle rack peers read for it. One of them is a new agent whose link has 100 kbit/s of its 80 Mbit/s.
With chunks of 2 MiB the load took 187 s for 15, and with 4 MiB it had not ended after 240 s. That breaks promises 4 and 6. After a mass restart every agent is new.

**Cause.** Since [R8c](R8c-slower-lender-looks-overdue.md) a lent read is overdue only by that lender's own usual time. `Channel::usual` has none for a lender with no earlier chunk and no peak rate, so the read is never taken back.

**Tried.** Holding such a lender to the borrower's own usual time, as before R8c. A rack then read a chunk twice with no fault, in `a_lender_that_was_always_slow_is_waited_for` and `a_lender_that_was_always_slow_is_not_drowned_in_ballast`.
With no past, a link that has collapsed looks just like one that was always slow, and promise 5 does not call that a failure. Asking an untried lender for less than a chunk at first might keep both promises, and was not built.

**Test.** `a_collapsed_lender_that_has_never_carried_anything_is_not_waited_for` takes 87 s, where the loader alone needs 25.

## Fixed

A lender reports the bytes that it gets from storage, and its read is [cancelled by rate](../cancelling-by-rate.md). The test above passes.
