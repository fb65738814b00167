# R2. An idle domain never called a member that registered late
Status: fixed

**How it showed.** `roomy` 1050406 read a chunk again that such a member held.
**Found by** the first reviews, of fe1f93d.
**Cause.** A domain that wanted nothing stopped calling the roll, and still told the fleet that it was whole.
**Fix.** It goes on calling. While a member is missing, nothing is proven lost. An agent that the registry has yet to announce
cannot be called (`churn` 5000684), so a census that follows a drop stays open for a second (`plan/roster/census.rs`). An agent that
takes longer than that to be announced is one that no node can reach.
**Test.** `testing/sim/tests/sim/rereads.rs::a_holder_that_registers_in_an_idle_rack_is_asked_before_a_chunk_is_read_again`, and
that seed in `seeds.rs::seeds_that_once_read_a_chunk_twice_pass`. Both fail without the fix.
**Cost.** A load waits up to a second for chunks whose last copy has just been evicted.

**Review.** Only read, with its later fix, and its tests were run.
