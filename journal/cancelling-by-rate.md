# Taking back a slow read of storage

## The problem

A steal takes only chunks that have not begun, and every reader begins before its rate is known. So one node with a slow way to storage held its rack for as long as one chunk took it:
[P23](bugs/P23-slow-reader-of-storage.md), [N9](bugs/N9-slow-reader-in-a-large-rack.md) and [P6i](bugs/P6i-collapsed-lender-with-no-past.md). Promise 11 demanded a second read, and promise 5 forbade it.

Promise 5 now has one more sentence. A read may be cancelled and granted afresh once it has run for 2 s at under a twentieth of what another node of its domain is getting.

## The design

- **Each node counts the bytes that it gets from storage** (`member/read_meter.rs`), for itself and for others, and for all versions together. So its own queue of reads does not lower the rate, which is where [going by elapsed time](overdue-heads.patch) failed.
  It reports a lower bound. Once a read is 2 s old it also reports an upper bound, which allows for a piece that has come unseen.
- **Its leader compares them** (`plan/grants/read_rates.rs`), with what a loader that could take over has had of the same version within 10 s. The slow one is named in the plan. Whoever has a read through it stops that, and it is given no more for 20 s. A node cancels each chunk only once.
- **A sole permit** moves once to a second node, after 2 s and only if over 10 s are left. It comes back unless that node is half as quick again.

This replaced the rule for a way to storage that has fallen (`has_storage_fallen`, `fallen_reader`).

## What it gains

Three real agents load 12 MiB, and one of them gets 4 kB/s from storage. That took 4.7 s, or 5.1 s if the slow one only lends. Before, neither had ended after 50 s (`python/tests/sources/test_slow_reader.py`).
In the simulator, the tests of P23, N9 and P6i now keep their bound of 10 s of delay. Their loads had taken from 86 s to 195 s.

## What went wrong on the way

| first try | what the tests showed | now |
| --- | --- | --- |
| Always after 2 s | Behind one thin uplink, nodes take turns, and each in its turn looked outpaced. One seed had that every 25 s. | A read whose bytes pause gets 5 s, and only counts once the others have stopped receiving. |
| The same on a jammed link | The crawling read was the proof that the link had fallen. Without it, a chunk that only that node held was waited for: 17.7 s for 3.7. | A jammed or shared link gets 5 s. |
| Cancel a read that has brought nothing, after 5 s | On real agents, a node whose mount hung never got the error, and so never said so. | Such a read is left to fail. |
| Bound a paused read by its last piece | The first scrap of a burst gave 444 bytes a second, on a link that gave each node 28,000 (`tenth` 160). | It is allowed a whole piece over its age. |
| Delete the lenders' peak rates too | A collapsed lender's reports wait in its own queue: 10.2 s and 34 s in two tests of 10 s. | The borrower still judges a lender with a past by itself. |
| Count every tick in which bytes came | Another version's reads, counted in pieces of 1 MiB, made a slow node look quick. | Only ticks in which this version was reading count. |
| Time a reader from its first report | A node that had read one chunk passed for the second opinion, and the slow one kept the permit: 194 s. | It must have read for 2 s. |

## What it costs

A cancelled read wastes what had come of it, and what the store had already put into socket buffers, which can be the whole chunk. A node that stays slow is tried again every 20 s, and so wastes that again.
An idle lender is no yardstick, so a sole loader that is slow beside quick lenders still waits for its own reads. Each report has one more field. A long load with a single reader changes its reader twice.
