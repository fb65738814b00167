# N16. A denied node waits for a slow rack beside idle lenders
Status: open, with no test yet

**Found by** a separate test of the agents, by a model.

**How it showed.** In the checker's `copies`, seed 5123, it took over 120 s, which breaks promise 4.

**Cause.** Not traced: see [the last check](../the-last-check.md).

**Fix.** None has been built.

**Test.** None yet.
