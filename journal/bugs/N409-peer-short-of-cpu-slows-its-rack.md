# N409. A peer that is a little slow costs healthy nodes a tenth of their time
Status: open

**Found by** a model, in [runs at full size](../full-size-again.md#what-stands-in-the-way), where sound servers ended up to 12 s late beside a rack peer that was short of CPU.

**How it shows.** In the simulator, four racks of eight load 2 GB, with a floor of 51.2 s. These are means of two orders.

| one node relays at this share of its link's rate | 1 | 0.85 | 0.75 | 0.6 |
| --- | --- | --- | --- | --- |
| the slowest healthy node, s | 55.9 | 60.2 | 62.9 | 63.0 |

**Cause.** Not traced. Above 0.7 a node is not judged, so it keeps its lane. But the loss is the same at 0.6, so a lower threshold is probably no cure. None was tried.

**Test.** `a_rack_peer_that_is_short_of_cpu_costs_the_others_little`, in `testing/sim/tests/sim/tails.rs`, is expected to fail.
