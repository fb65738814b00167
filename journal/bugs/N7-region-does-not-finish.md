# N7. A region with faults leaves loads unfinished
Status: open, with no test yet

**Found by** a separate test of the agents, by a model.

**How it showed.** At 55530738, 2,400 agents read 2.3 copies, and left 1,027 loads unfinished after 150 s.

**Cause.** See [the region](../region.md). [Trunks](../trunks.md) came later.

**Fix.** None has been built.

**Test.** None yet.
