# R9. Far fleets read what peers hold and cross an uplink twice, and planners can flood their peers
Status: partly fixed

**How it showed.** The simulator excused `delayed` fleets from two rules, and small chunks from its limit on messages. Without
that, 8 and 26 of 1,000 seeds failed.
**Found by** the first reviews, of fe1f93d.
**Cause.** Far nodes and domains were judged slow, so that others read what they held. A fleet planner granted reads while a far holder was still
joining. Each small chunk had an offer of its own.
**Fix.** A node that trades with a peer over 180 ms away is not judged by its speed, nor is its domain. A planner waits for a far domain whose kernel
has answered, unless reads are under way and most domains are near. Offers are batched beyond 250 a tick. The simulator has no excuse left.
Keeping the verdicts, and only not reading for them, lost: 2 of 495 seeds then crossed an uplink twice.
**Still open.** An uplink that drops to a tenth gets its domain judged slow, and several others then each read what it holds: 3 of 8,000 `tenth` seeds.
Granting a slow domain nothing that a peer offers cured two of them, but took racks behind one crawling uplink to 22 s, against a limit of 18.
A rare seed, of a site that took chunks in twice, passes now, but nothing was done for its cause.
Far nodes and late messages still waste work in 9 of 8,700 fresh `delayed` seeds, and 4 seeds of other families do. Up to 2.1 copies were read that peers held (`delayed` 20003667), or crossed one uplink (`held` 20003959 has 1.9).
Those were not traced.
**Test.** `testing/sim/tests/sim/seeds.rs::a_thousand_random_fleets_keep_the_promises` and `seeds_that_once_wasted_work_pass` fail without the fix.
`tenth` 20000745 wasted reads in 6 of 100 orders of messages. With [the index](../one-control-plane.md) it does in 1 of 100, order 88. `orders_that_once_read_what_peers_held_pass` holds only its four old orders to passing.
**Cost.** A slow holder that is far away is waited for, unless its link has fallen or it answers a second late.

**Review.** No family's draw has changed, no seed was dropped, and the test of `delayed` has lost its excuse. The burst of summonses came back, and is now fixed: [R9a](R9a-a-planner-for-each-joiner.md).
The rules for far nodes were only read.
