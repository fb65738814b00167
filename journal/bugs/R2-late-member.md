# R2. An idle domain never called a member that registered late
Status: partly fixed

**How it showed.** `roomy` 1050406 read a chunk again that such a member held.
**Cause.** A domain that wanted nothing stopped calling the roll, and still told the fleet that it was whole.
**Fix.** It goes on calling. While a member is missing, it declines whatever it has read. **Still open:** an agent that the
registry has yet to announce cannot be called. In `churn` 5000684 one starts with the only copy, 0.2 s before the others are
evicted.
**Test.** `testing/sim/tests/sim/rereads.rs::a_holder_that_registers_in_an_idle_rack_is_asked_before_a_chunk_is_read_again`, which
fails without the fix. `testing/sim/tests/sim/seeds.rs::no_seed_reads_a_chunk_twice` is expected to fail.
**Cost.** None.

**Review.** Only read, and its tests were run.
