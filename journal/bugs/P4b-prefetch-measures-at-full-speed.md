# P4b. A prefetch takes a serving node's whole link while it measures it
Status: open

**Found by** a reading of the known limits, by a model. [The journal](../prefetch-pacing.md#what-is-left) admitted it.

**How it shows.** Promise 38 gives a prefetch half of the link. An agent that has moved nothing since it started holds nothing back for 2 s, which left a server's p99 at 47 ms in a run of 21 s.
That recurs, at most once a minute, when a measurement [expires](P4-pacing-starves-prefetch.md). Behind a peer that is itself held back, it measures too little, and takes a quarter.

**Cause.** An agent is never told a link's speed, and learns it only by filling the link.

**Tried.** Before P4's fix a measurement never expired, and one that was too low made every prefetch crawl.
No rule on traffic alone can mend it. Links of 1 and of 100 Gb/s behave alike until more than half of the slower is used, and the promise forbids that on one and demands it on the other.
To go by the speed that the network card reports was not built: a pod's or a virtual machine's says nothing of its real link.

**Test.** `a_serving_node_keeps_half_its_link_before_it_has_seen_it_busy`, which is expected to fail.
