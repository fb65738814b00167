# R2. An idle domain never called a member that registered late
Status: fixed

**How it showed.** `roomy` 1050406 read a chunk again that such a member held.
**Cause.** A domain that wanted nothing stopped calling the roll, and still told the fleet that it was whole.
**Fix.** It goes on calling. While a member is missing, it declines whatever it has read.
**Test.** `testing/sim/tests/sim/rereads.rs::a_holder_that_registers_in_an_idle_rack_is_asked_before_a_chunk_is_read_again`, which
fails without the fix.
**Cost.** None.
