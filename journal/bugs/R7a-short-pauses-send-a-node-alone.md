# R7a. Three pauses of under a second made a waiting node go alone, and read chunks again
Status: fixed

**How it showed.** Once, in the checker's `stalls` (seed 2872, at 554d703). A far node logged "the planner's peers cannot be reached",
and its rack read 30 chunks again, with nothing failed.
**Cause.** A node that has stopped three times, and had no chunk for 12 s, takes the wait for its own fault and plans alone. Any stop of over 0.7 s
counted, but promise 5 calls only a second a failure. The node had waited 14.5 s for a far holder that kept pausing, had itself stopped at least three times for 0.8 s, and left as it woke.
It left both levels at once, which is what this rule does.
**Fix.** Only stops of a second or more count.
**Test.** `testing/sim/tests/sim/stalls.rs::a_node_that_pauses_for_under_a_second_goes_on_waiting_for_its_rack`. Its scenario went alone and read again without the fix.
There slow storage causes the wait: 320 simulated copies of the checker's own case did not show it. The checker was not run again.
**Cost.** If shorter stops alone keep a load from getting anywhere, it waits for [the backstop](P1a-backstop-reads-again.md). No seed in the tests does.

**Review.** The separate review that found it wrote the fix. A second only read it, and found nothing.
