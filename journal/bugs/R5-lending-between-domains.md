# R5. Lending let one domain spend another's reads
Status: fixed

**How it showed.** `tenth` 20 and 8077. It also kept a rack from reading for itself what it had once lent to a holder that then
collapsed.
**Found by** the first reviews, of fe1f93d.
**Cause.** A lender keeps no copy, so its domain needed the fleet's word not to read the chunk again. That word rests on timeouts,
which promise 4 needs.
**Fix.** Idle agents lend to another domain only when no loader can read storage. So while nothing fails, a domain reads only what
its own planner has granted. We found no way to keep the lenders: the lender's domain could only wait longer, and would then wait
as long after every real failure.
**Test.** `testing/sim/tests/sim/seeds.rs::seeds_that_once_read_a_chunk_twice_pass`, whose seeds fail without the fix.
**Cost.** A lone loader in a domain of under seven agents is slower. Simulated, it takes 4.1 s in a rack of 16 as before, but 6.4
s in a rack of 4, 12.7 s in a rack of 2 and 25.3 s alone.

**Review.** The changed `mounts` check is as strict: a lender in another rack must now get nothing to read, and each such draw is followed by one in the same rack, which must. It passed on seeds 1010 and 1011. On real processes, a lone loader with helpers only in another rack loads as before if it is denied or gets 503. If its storage alone takes 2 s to answer, it needs 16 s instead of 6.
