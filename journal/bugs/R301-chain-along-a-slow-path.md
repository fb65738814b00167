# R301. A chain stayed on a path that was a hundred times slower than its links
Status: fixed

**Found by** a model, in [a benchmark](../many-chunks.md#the-stall), where two loads did not end in 120 s. The simulator now has such paths, and took 119 s for a load of 1.

**Cause.** The holder was judged slow, and a slow holder fed only the first node of the ring. That was the one behind the slow path, so the fast path was never tried again.

**Fix.** A slow holder also stands by for the second node (`plan/topology/ring.rs`). The simulated loads take 2 to 12 s.

**Test.** `collapses.rs::a_chain_does_not_stay_on_a_path_that_is_far_slower_than_its_links`.

**Cost.** If the holder really is slow, two nodes may take the same chunk from it.
Where only those two nodes trade chunks, the path can still pass for a fallen link, which is [R1](R1-false-fall.md): in 2 of 72 simulated runs, against 14.
