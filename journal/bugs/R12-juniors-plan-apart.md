# R12. If every domain's senior has just paused, the domains may read a copy each
Status: open

**How it showed.** In the test of a rolling upgrade, at a load of 300, two racks each read the whole version, and exchanged nothing for 20 s. Every load ended, and no rack read a chunk twice.
**Cause.** An agent that has paused for a second stands aside for 20 s, so a junior with no seat plans for its domain. If all who have seats stand aside, that junior takes itself for the fleet's planner too
(`talk/election.rs`), and no other can find it. The logs fit that, and the simulator does the same.
**Fix.** None, and none was tried. To follow a seat that stands aside would end the split, but it may be jammed, which is why it is passed over.
**Test.** `testing/sim/tests/sim/rereads.rs::racks_whose_seniors_have_all_paused_share_one_copy`, which is expected to fail.
**Cost.** None.
