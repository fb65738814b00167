# P23. One node that read storage slowly held up the whole fleet
Status: partly fixed

**How it showed.** In two racks of three, with chunks of 4 MiB, one node read storage at a hundredth of the others' rate. A load of 3 s waited 45 s, until the fault was lifted.
**Found by** a tester of the fleet, on real processes.
**Cause.** Every head begins a read or two before its rate is known, and a steal takes only chunks that have not begun.
**Fix.** Once another domain has stood idle for 2 s and twice what it would have needed, it is granted those chunks too (`plan/grants/straggler.rs`).
The slow node drops its read when its upstreams have the chunk, and now so does one that has borrowed from it.
**Still open.** If no other domain is loading, or none has yet read a chunk, a begun read is waited for. Within one domain no fix is possible:
promise 5 forbids a second read, since a slow link is no failure, and promise 11 demands one. An idle domain could read it, which has not been tried.
Two slow readers may also get the same chunk in turn. Smaller chunks shorten all these waits.
With a budget of one reader, as with 17 versions at once, the slow node may draw the only permit and read everything: 195 s against 10 in the simulator.
Nobody knows the rate of a node that has not read, so the attempt moved the permit to a second domain after 2 s, and then left it with the quicker.
That gave 12 to 17 s between racks, and no gain within one. But every healthy load then had two readers for a while, so that over 32 versions at once could break promise 20 with nothing wrong. It was not kept.
**Test.** `testing/sim/tests/sim/slow_readers.rs::what_a_slow_reader_has_begun_is_read_by_another_rack`. Two more there, for the open cases, are expected to fail.
**Cost.** The chunks that a slow reader had begun are read by two domains. With P21, in about 1,000 seeds of each of eight families, none broke a promise, and mean times and copies moved by under 1%.
One far fleet (`delayed` 107) took 460 s where it took 340, though its reads ended after 15 s.
**Review,** by a tester. On real agents in two racks of three, one slow reader cost 8 to 9 s in all, against 14 or 28 s before, and in over 50 runs with slow readers, slow stores, idle lenders, cancelled loads and a cap, no rack read a chunk twice. But as first made, the fix had six healthy racks read 1.6 to 1.8 copies of a small model from an evenly slow store, in 27 to 30 s, against one copy in 17 s before; twenty racks read 1.3 to 1.4. That needed small files beside the weights: by reading, a domain's pace is counted in chunks, whatever their size.
