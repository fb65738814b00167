# R3. A grant was settled before its lender had reported the read
Status: fixed

**How it showed.** `delayed` 1030371 and `held` 1620.
**Found by** the first reviews, of fe1f93d.
**Cause.** Only the lender recorded a borrowed read, on another line and up to 750 ms later.
**Fix.** A chunk that lands under a grant counts as read.
**Test.** `testing/sim/tests/sim/seeds.rs::seeds_that_once_read_a_chunk_twice_pass`, whose seeds fail without the fix.
**Cost.** None.

**Review.** Only read, and its tests were run.
