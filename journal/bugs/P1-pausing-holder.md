# P1. A load waited for ever on a holder that it could not reach, if that holder kept pausing
Status: fixed

**How it showed.** Three agents, one partition and a pause of 0.8 s in every 3 left a load at 0%. The first reproduction now loads
in 34 s.
**Found by** the first reviews, of fe1f93d.
**Cause.** Every way out of a stall needed evidence that had lasted, and each new plan threw the evidence away.
**Fix.** `member/backstop.rs`: one clock that only a chunk sets back. After 25 to 33 s the load reads its own storage, by lot,
until a chunk comes another way. The clock runs at a tenth while a read is under way or every link of the chain answers, so a far
chain or slow storage does not cost promise 5. When it runs out, fetches that never end are given up too. The simulator gained
regular pauses, and the `lopsided` family.
**Test.** `testing/sim/tests/sim/stalls.rs::a_load_ends_beside_a_holder_that_it_cannot_reach_and_that_keeps_pausing`, which fails
without the fix. Two more there guard against a stampede.
**Cost.** See P1a. Unbidden reads ignore the budget of readers.

**Review.** The first reproduction loads in 34 s. No way was found to set the clock back, but the backstop itself could hang a load (P1b). When storage returned to 400 simulated nodes after 340 s, they read about one chunk each too many: 1.4 copies of 1,000 chunks, and 4 of 100.
