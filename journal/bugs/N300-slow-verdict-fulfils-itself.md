# N300. A node that is once judged slow in a small rack stays slow
Status: fixed

**Found by** a model, in the simulator's `tail` example. It has not been tried on real agents.

**How it showed.** With no fault, 60 racks of one to six loaded 490 chunks. In 3 of 32 runs the slowest took 82 to 86 s, where the rest took 59 to 63.
One of those was without [the rules for a long way round](../the-way-round.md), and two were with them, of 16 each.

**Cause,** from one trace. A member of a rack of two lost its lane and its standbys, as a slow node does. Its mate then exported everything, which filled its upload.
The member got a fifth of that link, with one chunk in flight, and so could never show that it was sound. That lasted 40 s, until the exports ended.

**Fix.** While one loader of a rack has all the lanes, a mate's verdict is lifted for 2 s: after 2 s, then 4, and so on. That is only for a mate whose link has kept up before, and that gets over a quarter of the fastest rate.

Nothing short of such a trial can tell: the exporter's upload is full whether its mate is slow or crowded out.
Seconds for the slowest, in six simulated racks of two with a floor of 25, as the mean (and worst) of 12 to 48 orders:

| | the node, after 3 s at a fifth | healthy nodes, if it stays at a fifth | at a half |
| --- | --- | --- | --- |
| before | 41.6 (42.4) | 27.7 | 28.0 |
| importers get only what the mate leaves | 41.4 (42.2) | 27.7 | 29.5 |
| the verdict lapses, if the node says that it waits for its mate | 34.5 (42.4) | 27.7 | 28.0 |
| the verdict lapses | 31.9 (39.6) | 27.7 | 27.7 |
| it stays lifted for 1 s | 31.1 (36.7) | 28.1 | 28.0 |
| for 2 s | 29.1 (30.9) | 29.6 | 28.5 |
| **and only above a quarter** | 29.1 (30.9) | 28.1 | 28.5 |

The node often does not say that it waits, since it remembers its slow spell as its own link's limit. And speeds look back so far that a bare lapse was undone within a second.

In 32 restarts of those 60 racks, the slowest took 60.5 s on average and 68.4 at worst, against 64.6 and 86.6. That last one was not traced.

**Cost.** Up to a second in 28 for healthy nodes, if the mate really is at between a quarter and two thirds.

**Test.** `a_node_that_was_slow_for_a_moment_in_a_rack_of_two_catches_up`, in `testing/sim/tests/sim/tails.rs`.
