# P4b. A prefetch takes a serving node's whole link while it measures it
Status: open

**Found by** a reading of the known limits, by a model. [The journal](../prefetch-pacing.md#what-is-left) admitted it.

**How it shows.** Promise 38 gives a prefetch half of the link. An agent that has moved nothing since it started holds nothing back for 2 s, which left a server's p99 at 47 ms in a run of 21 s.
That recurs, every 45 to 90 s of a long prefetch, when a measurement [expires](P4-pacing-starves-prefetch.md). Behind a peer that is itself held back, it measures too little, and takes a quarter.

**Cause.** An agent is never told a link's speed, and learns it only by filling the link.

**Tried.** Before P4's fix a measurement never expired, and one that was too low made every prefetch crawl.
No rule on traffic alone can mend it. Links of 1 and of 100 Gb/s behave alike until more than half of the slower is used, and the promise forbids that on one and demands it on the other.

**Tried again, and dropped.** With no measurement, an agent went by the speed that its network card reports ([the patch](../card-speed.patch)).
A fresh agent that held a lease prefetched 60 MB from one peer, over a veth pair shaped to 100 Mb/s, three times for each row.

| | the card reports | share of the link | prefetch, s |
| --- | --- | --- | --- |
| as it is | | all for 2.5 s, then half | 7.5, 7.6, 8.1 |
| the patch | 100 Mb/s, from a file mounted over its own | half throughout | 10.5, 10.5, 10.0 |
| the patch | 10 Gb/s, as a veth does | all throughout | 5.5, 5.5, 5.5 |

It mends a node whose card tells the truth, and makes a pod worse. A limit that is 50 times the link holds nothing back, but it marks every sample as held, so the link is never measured.
To count samples that fall far below the limit was not built. At best it would leave a pod as it is now.

**Test.** `a_serving_node_keeps_half_its_link_before_it_has_seen_it_busy`, which is expected to fail.
