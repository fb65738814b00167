# P6b. A link that had healed was still taken for fallen
Status: fixed

**How it showed.** In the checker's `crawl`, seed 470202, a node's link collapsed, and healed 4 s later. It then loaded 6 MB in a second. Two seconds on, at the start of its next load,
it was judged "all but stopped", and lost its reads. Its mate, whose link had just collapsed, read for both, so it got 100 kB/s for 21.9 s, until the rig mended that link.
On seed 105196, a node that had last crawled 11 s before was judged so, and took 10.2 s.
**Cause.** An agent remembered its own fall for 20 s, for all versions, and a link that heals while it is idle gives no sign of that. Fed by a slow mate, it then looked fallen anew.
And a node that knows itself to have fallen clears the other end, so the mate was only judged slow.
**Fix.** A jam or a fall is evidence only in the load that saw it (`Node::consult`). In others it is a reason for care: the node does not plan or lend, and is patient with its peers.
Two attempts left waits of 20 to 30 s in the simulator: wiping the agent's memory as each load begins, and letting it lapse after 2 s. An earlier load that was still running renewed it.
Within one load, a verdict still lasts for as long as the node's trickle does.
**Test.** `testing/sim/tests/sim/crawl.rs::a_link_that_has_healed_is_not_taken_for_fallen_in_its_next_load`, which takes 31 s without the fix.
It replaces a test of the meter alone, which expected the meter to forget.
**Cost.** A link that is still down must be proven so in each load, which takes seconds.

**Review.** Its test fails without the fix. Of 144 simulated relatives, with other chunks, queues and gaps, the two that took 41 s now take under 2. Three still take 11 to 22 s, exactly as at 58ed6a6, and were not traced.
In 144 more the link stayed down for a second load. A healthy node's median wait rose from 1.6 to 2.5 s, and its worst from 6.1 to 10.4: that is the cost, and is left under [P6](P6-collapsed-loader.md). Nothing was run on real agents.
