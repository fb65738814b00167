# P23. One node that read storage slowly held up the whole fleet
Status: partly fixed

**How it showed.** In two racks of three, with chunks of 4 MiB, one node read storage at a hundredth of the others' rate. A load of 3 s waited 45 s, until the fault was lifted.
**Found by** a separate review of the fleet, on real processes.
**Cause.** Every head begins a read or two before its rate is known, and a steal takes only chunks that have not begun.
At 25 kB/s the healthy nodes got no chunk for over two minutes, which breaks promise 4 as well as 11.
**Fix.** A late read is [hedged by another domain](../buckets.md), within a budget. A fleet of one domain, and a slow node with the only permit, still wait. Smaller chunks shorten the wait. Within one domain no fix is possible: promise 5 forbids a second read, since a slow link is no failure, and promise 11 demands one.
**Tried, and undone.** Once another domain had stood idle for 2 s and twice what it would have needed, it was granted those chunks too. That cured the case above.
But the fleet's planner counts chunks, not bytes, so a domain that had read only small files seemed able to read any chunk at once, and healthy fleets read more (see the review).
That is worse than the bug. Another attempt needs each domain's pace in bytes, and the size of what is overdue.
With a budget of one reader, as with 17 versions at once, the slow node may draw the only permit and read everything: 195 s against 10 in the simulator.
Nobody knows the rate of a node that has not read, so the attempt moved the permit to a second domain after 2 s, and then left it with the quicker.
That gave 12 to 17 s between racks, and no gain within one. But every healthy load then had two readers for a while, so that over 32 versions at once could break promise 20 with nothing wrong. It was not kept.
With [four versions at once](../trunks.md#a-separate-review), and one node of eight that reads 50 kB/s, the others took 8 to 42 s, and over 10 s in 23 of 24 trials.
In a fleet of one domain, the deeper reads of 0.3.0 [made this worse](../the-last-check.md#three-fresh-seeds-on-the-release).
**Test.** In `testing/sim/tests/sim/slow_readers.rs`, `what_a_slow_reader_has_begun_is_read_by_another_rack` passes, and two are expected to fail.
`storage_that_is_slow_for_everyone_is_read_once_although_some_racks_draw_only_small_files` fails with the fix that was undone.
**Cost.** None.
**Review,** by a separate review, of the fix that was undone. On real agents in two racks of three, one slow reader cost 8 to 9 s in all, against 14 or 28 s before, and in over 50 runs with slow readers, slow stores, idle lenders, cancelled loads and a cap, no rack read a chunk twice. But the fix had six healthy racks read 1.6 to 1.8 copies of a small model from an evenly slow store, in 27 to 30 s, against one copy in 17 s before; twenty racks read 1.3 to 1.4. That needed small files beside the weights: by reading, a domain's pace is counted in chunks, whatever their size.

**Tried, and not kept** ([patch](../small-rules.patch), `p23`). A sole permit is drawn afresh every 2 s. These are the seconds of the slowest of four nodes, of which one reads slowly, in 48 orders:

| chunks, and the slow one's rate | as it is: median, worst | drawn afresh |
| --- | --- | --- |
| 128 KiB, a twentieth | 10.0, 195 | 13.3, 33 |
| 4 MiB, a hundredth | 10.1, 888 | 12.5, 88 |

The worst is far better, and still breaks promise 11. But every long load now meets the slow node, where one in four did, and waits for each chunk that it begins.

## Cancelling by rate

A read at under a twentieth of a rack peer's rate is [cancelled](../cancelling-by-rate.md), and a sole permit is tried on a second node. Both tests that were expected to fail now pass.

**Still open.** At a twentieth or more, promise 5 forbids the second read. If a chunk takes the others over half a second, the slow one can then take over 10 s. `a_reader_at_a_nineteenth_holds_up_nobody` is expected to fail: it takes 16 s over one chunk.
A version of one chunk has the same conflict at any rate, in a fleet of one rack. No other node is getting anything, so the read may not be cancelled.
