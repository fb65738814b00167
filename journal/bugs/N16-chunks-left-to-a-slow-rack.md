# N16. A denied node waits for a slow rack beside idle lenders
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** In the checker's `copies`, seed 5123, it took over 120 s, which breaks promise 4: see [the last check](../the-last-check.md). The simulator takes 101 s.

**Cause.** In the simulator, the denied node stops borrowing as soon as the slow rack offers it chunks, since a head reads only while its upstreams offer little (`Downloader::backlog`).
That rack's link was always slow, so the fleet's planner judges the waiting rack slow in its place. It is the open case of P6.

**Fix.** A node that blames its storage borrows with no grant, while a lender is four times as quick as any upstream has ever been, and those need over half a second for a chunk (`Load::better_lender`).
Leaving an upstream out of the backlog by its peak rate changed nothing: 102.6 s in 16 orders, with and without. The checker's seed was not run again.

**Cost.** Storage may be read for what a slow or far peer holds.

**Test.** `a_rack_that_has_dropped_a_version_does_not_wait_for_a_slow_one_to_read_it`, whose limit is 15 s.
