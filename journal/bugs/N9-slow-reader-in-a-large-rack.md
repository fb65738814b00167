# N9. A slow reader of storage holds up its rack for longer than in 0.2.0
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** A rack of 16 waited up to 18.6 s. Promise 11 broke in 6 trials of 24, and with 0.2.0 in none.

**Cause.** A head keeps up to 12 reads open, where 0.2.0 kept three. [The last check](../the-last-check.md) has what was tried.

**Fix.** None has been built.

**Test.** `a_slow_reader_holds_up_nobody_in_a_rack_of_sixteen`, expected to fail.
