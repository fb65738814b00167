# P406. A slow node with a version's only permit stopped its rack
Status: fixed

**Found by** a model, on real processes.

**How it showed.** In one rack with one reader, a node read storage at 50 kB/s, and the others at 20 MB/s. They got nothing for 84 s.

**Cause.** The permit moved after 2 s, but a new head waits for the old one's reads to land. So no second rate could outpace the first.

**Fix.** It does not wait for one that lost the sole permit in the middle of a slow read (`permits::held_back`). The healthy nodes now take 13 s, and need 4 by themselves.

**Test.** `testing/sim/tests/sim/budget.rs::a_sole_reader_whose_first_chunk_crawls_does_not_stop_its_rack`.

**Cost.** That trial is a reader for which the schedule has dealt no slot. Several readers that are all slow are still not tried against others: that is [P23](P23-slow-reader-of-storage.md).
