# D10. A reader of ranges fills a tier, or fails others' loads
Status: open, with no test yet

**Found by** a separate test of one node, by a model.

**How it showed.** Mapping a range's descriptor with `MAP_POPULATE` passes the cap. Opening a copy's `opening/` in a loop fails another user's cached load.

**Cause.** Not examined.

**Fix.** None yet.

**Test.** None yet.

**Cost.** None.
