# N8. A load that storage denies fails, though a peer could supply it
Status: open, with no test yet

**Found by** a separate test of the agents, by a model.

**How it showed.** It exited with 65 after 3 to 60 s.

**Cause.** A rack that is judged slow gives no manifest, `GiveUp` names no chunk, and a node that is loading does not lend.

**Fix.** None has been built.

**Test.** None. A scenario in the simulator did not show it.
