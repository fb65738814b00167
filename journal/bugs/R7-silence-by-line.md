# R7. Silence was counted on one line, and not from a node
Status: partly fixed

**How it showed.** `uneven` 1059004 gave up on a node that it had just heard on another line.
**Cause.** Only lines for planning counted, and a new call got 5 s whatever else was heard.
**Fix.** A word on any line of the version ends a silence. A node that is still heard gets twice as long to answer a call. **Still
open:** lines of other versions do not count, and on links of about 100 kB/s our own chunks can keep a node unheard for 5 s. It is
then written off.
**Test.** `testing/sim/tests/sim/seeds.rs::seeds_that_once_read_a_chunk_twice_pass`, whose seeds fail without the fix.
`testing/sim/tests/sim/seeds.rs::no_seed_reads_a_chunk_twice` is expected to fail.
**Cost.** Going alone because of a node that is still heard takes 12 s instead of 6.

**Review.** Only read, and its tests were run.
