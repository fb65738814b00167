# N1. The restart with faults misses its 90 s
Status: open, with no test yet

**Found by** a separate test of the agents, by a model.

**How it showed.** Four seeds served after 105.5, 100.6, 85.3 and 95.9 s.

**Cause.** There are six. A late rack starves behind a node that wakes. A restarted agent gets a lane that it lacks. A deposed planner keeps its place in the ring. A healed node stays quarantined. A slow planner stays in office. Each retry shuts a standby for 2 s.

**Fix.** None has been built.

**Test.** None yet.
