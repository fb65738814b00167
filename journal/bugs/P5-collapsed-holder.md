# P5. A healthy node took a whole version at the pace of a holder whose link had collapsed
Status: partly fixed

**How it showed.** On real links, a load of 1 s was held up for over 10 s in 58 of 124 trials with chunks of 1 MiB. It now was in
none of 132, with chunks of 128 KiB and 1 MiB, and the first reproduction takes 7 or 8 s.
**Found by** the first reviews, of fe1f93d.
**Cause.** Speeds went by whole chunks, which take seconds on such a link. The test for a fall needed the loader's own peak rate,
waited for its own fetches, and began again with each plan.
**Fix.** What arrives is counted by the byte (`health/inflow.rs`). The test gives up fetches that are in its way, outlasts a plan,
and can go by the holder's peak. A loader that has proven a deep fall in its own domain reads storage at once. A planner proves
one from a standing queue and a crawling fetch (`health/crawl.rs`). An agent with no peak rate gauges its link by sending ballast to a third node (`member/gauge.rs`). That took a first load beside a holder with no queue
from 138 s to 4 to 9 s in the simulator.
**Still open.** With no third node and no queue, a fallen holder and a loader that was always slow give the two of them the same bytes at the same times.
Promise 5 forbids a read in the second case, so no fix is possible. With a queue of 4 s and chunks of 4 MiB, a first load took 17 s, then 13, and under 10 since [N6](N6-lucky-orders.md).
A node that has been slow ever since its agent started has no peak to fall from, so its rack waits for what it has read: 10.1 s in the checker's `crawl`, seed 580051, and on 346299 until the rig mended the link, after 20 s.
A first load also waits for a holder between a 20th and a 40th (21 s), while most mates that it could gauge with are dead (24 s), or if it is cut off from its senior too (140 s).
**Test.** `testing/sim/tests/sim/collapses.rs::a_collapsed_holder_is_not_waited_for_by_its_mate` and two more there, which fail without the fix.
Two more, for the open cases, are expected to fail, as is `crawl.rs::a_fellow_loader_that_has_only_just_started_holds_up_nobody`.
**Cost.** The protocol gains `Crawl`, and fields in `Plan`, `LinkStats` and `Allowance`. Up to 2 MiB of ballast for each try. A link that sends twenty times
faster than it receives would be taken for fallen.

**Review.** The first reproduction took 10 s and 6 s on a busy machine. Beside a holder at a 200th that also kept pausing, 399 simulated nodes loaded in 9 s and read one copy.
The gauge gave up too soon ([P5a](P5a-gauge-gives-up.md)), or never began ([P5b](P5b-flattered-peak.md)). On real links and a busy machine, a first load takes 8 to 15 s.

**Tried, and not kept** ([patch](../small-rules.patch), `p5`). A loader takes a nineteenth of the holder's peak for proof, in place of a thirty-eighth. Every open case still failed, even that of a holder at a 25th.

**Since then.** A first load now takes its link to be like its mate's ([the journal](../receivers.md)). The case of dead mates passes, and its test is strict.

**Later.** A first load [probes its own link](../evidence-about-a-link.md) against what it is getting, so the holder at a 25th passes, in 5 s, and its test is strict.
A holder in another rack that was always slow is left by [a deadline](../a-deadline-and-one-way-calls.md). The fleet of two and the node that has only just started are where promises 5 and 6 conflict.
