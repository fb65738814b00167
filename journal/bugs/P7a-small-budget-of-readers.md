# P7a. With a small `--storage-readers`, more than twice that many nodes read storage at once
Status: open

**How it showed.** Nothing checked this promise, so the simulator was made to count who is reading. With no fault, six racks of eight
that start together peak at 4 readers on a budget of 1, 5 on 2, 10 on 4, and 18 on 8. The default of 32 held in every fleet that was tried:
the worst was 54, for 399 nodes in racks of three. It has not been tried with real agents.
**Cause.** Probably [the known one](../latecomers.md#the-budget-in-a-mass-start): a permit moves to another domain while its old holder's
reads are in flight. Only within a domain does the new head wait for the old. A permit can move more than once in one round of reads,
so nothing bounds the overlap at two.
**Fix.** None has been tried. The fleet's planner could hold a permit back until the domain that lost it has no read in flight.
**Test.** `testing/sim/tests/sim/budget.rs::a_mass_start_stays_within_twice_a_small_budget`, expected to fail.
**Cost.** None.
