# P12. A fast node went over a minute without a chunk
Status: partly fixed

**How it showed.** The chunk lay with a node of another rack that was 400 times slower, though their own rack had never read it.
**Cause.** A slow loader's chunks were counted on, and a load's first fetch was never moved, for want of a time to compare it
with.
**Fix.** A member that takes seconds over a chunk, on a link under a fourteenth of a waiting loader's, is a suspect, so other
domains may read what it has. A first fetch is compared with a default. **Still open:** a minute can pass where several versions
queue on an uplink of a few hundred kB/s, and where lasting faults leave a load with upstreams that answer and have nothing. The
backstop of P1 bounds that. On real links of 25 kB/s, a slow node once waited 81 s.
**Test.** `testing/sim/tests/sim/stalls.rs::a_rack_reads_for_itself_what_lies_with_a_far_slower_node_of_another`, which fails
without the fix. `testing/sim/tests/sim/seeds.rs::no_seed_goes_a_minute_without_a_chunk` is expected to fail.
**Cost.** Up to one more read of such a chunk in each other domain.

**Review.** Beside a holder that both lies and keeps pausing, 399 simulated nodes went over a minute without a chunk. They ended after 73 to 93 s and read one copy. That is the open part. The new `tenth` family allows 240 s without a chunk, and every older one still 60.
