# R1e. A node that is a hundred times slower than its mates takes their links for fallen
Status: fixed

**How it showed.** In `uneven` 23011651 a link has a tenth of its mates' speed, and drops to a tenth of that. After 326 s its node finds that both mates have fallen, and begins to read storage.
It is then judged to have all but stopped itself, abandons the read, and makes it again.
**Found by.** A sweep of fresh seeds.
**Cause.** The node's own fetches queue for 100 ms on its link, which is just what `QUEUE` is. So one peer's line can look queued while another's looks prompt, and the queue is taken for the first one's (`is_queued` in `transfer/upstream.rs`).
When the node stops asking, the queue goes, and what had filled it is under a thirty-eighth of the mate's peak. That counts as proof. It is a remainder of [R1a](R1a-slow-peers-look-like-a-fall.md), whose rule covers only links that need seconds for a chunk.
**Fix.** That rule is deleted. A loader goes by a mate's peak rate only once [ballast from a third node](../evidence-about-a-link.md) has shown that its own link has room.
**Tried before.** Asking for twice that queue ([patch](../small-rules.patch), `r1e`) took this seed from 6 failures in 16 orders to none in 64, and the simulator's tests of collapses passed.
But the same rule finds collapsed holders ([P5](P5-collapsed-holder.md)), and it was not run on real links. To miss one of those costs more than a read.
**Test.** `testing/sim/tests/sim/seeds.rs::reads_a_chunk_twice_because_a_slow_node_blames_its_mates`, in 16 orders.
**Cost.** None.
