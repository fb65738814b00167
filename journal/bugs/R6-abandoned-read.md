# R6. A read that we gave up counted as a failure of storage
Status: fixed

**How it showed.** `tenth` 3398.
**Found by** the first reviews, of fe1f93d.
**Cause.** Planners then used another domain's lenders, in a domain that had read the chunk.
**Fix.** It does not count.
**Test.** `testing/sim/tests/sim/seeds.rs::seeds_that_once_read_a_chunk_twice_pass`, whose seeds fail without the fix.
**Cost.** A node whose storage hangs keeps its permit until a read really fails.

**Review.** Only read, and its tests were run.
