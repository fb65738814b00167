# N300. A node that is once judged slow in a small rack stays slow
Status: open

**Found by** a model, in the simulator's `tail` example. It has not been tried on real agents.

**How it showed.** With no fault, 60 racks of one to six loaded 490 chunks. In 3 of 32 runs the slowest took 82 to 86 s, where the rest took 59 to 63.
One of those was without [the rules for a long way round](../the-way-round.md), and two were with them, of 16 each.

**Cause,** from one trace. A member of a rack of two lost its lane and its standbys, as a slow node does. Its mate then exported everything, which filled its upload.
The member got a fifth of that link, with one chunk in flight, and so could never show that it was sound. That lasted 40 s, until the exports ended.

**Not tried.** The mate could keep a share of its upload for it, or the verdict could lapse while its only upstream has nothing to spare.

**Test.** `a_node_that_was_slow_for_a_moment_in_a_rack_of_two_catches_up` in `testing/sim/tests/sim/tails.rs` is expected to fail. Three slow seconds make a load of 25 s take 42.
