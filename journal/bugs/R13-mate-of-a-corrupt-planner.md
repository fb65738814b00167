# R13. The only mate of a corrupt planner reads storage for what another domain holds
Status: partly fixed

**How it showed.** `chunks_from_a_corrupting_relay_reach_no_reader` read 1.60 copies at a load of 170, against its limit of 1.5. Every load ended, with the right bytes.
On three starved cores, 2 runs of 33 at 5fb41bb read 1.47 and 1.48, so the bug is older than that. With the fault always on the small rack's planner, 3 of 20 read 1.40 to 1.57, and the rest under 1.2.
**Found by** that test.
**Cause.** It takes two accusers to cast a node out. The mate is one, so it secedes, and joins the fleet as a domain of its own. The other rack, which plans for the fleet, is also only one,
and secedes about 3 s later, before the mate's second accusation. It then plans for nobody else. If the mate has not fetched the rest by then, its only planner is the corrupt node again, so it secedes once more, and reads storage.
**Tried.** A stuck domain put off seceding for 6 s when its route gained a domain. Of twelve simulated runs, that mended two of the five bad ones and spoilt a good one. It was not kept.
**Fix.** A node that has left a faulty mate still counts it among its suspects, so it accuses the mate's domain as soon as that is to feed it (`plan/summary.rs`).
And a domain waits a second between accusing and seceding (`plan/domain.rs`): it had left before the fleet's planner heard its word. That planner now has two accusers at once, and casts the corrupt node out.
**Still open.** In two racks of two, the corrupt node may plan for the fleet too. Its mate then follows it again, the other rack leaves the fleet, and the mate has no source but storage.
Up to two copies are read, and the loads end with the right bytes.
Keeping the mate from following it again ([patch](../small-rules.patch), `r13`) gave 1.69 copies for 1.74, as the mean of 100 orders, and took 21 s for 17. Having the other rack wait 6 s before it leaves (`r13b`) changed nothing.
**Test.** `testing/sim/tests/sim/rereads.rs::the_only_mate_of_a_corrupt_planner_is_fed_by_the_other_rack`, which fails without the fix. Of 80 such runs, 28 read over 1.5 copies before, and none over 1.27 after.
The test on real processes is unchanged. With its fault aimed at the small rack, and debug builds on two crowded cores, 3 of 62 runs read over 1.5 copies before, and none over 1.26 after.
`the_only_mate_of_a_corrupt_fleet_planner_is_fed_by_the_other_rack` is expected to fail.
**Cost.** A domain that no other agrees with may secede up to a second later. Beside two corrupt mates, a load that nobody can supply fails about 20 s later ([P12](P12-a-minute-without-a-chunk.md)).
**Review,** by a separate review. On real agents behind a corrupting proxy, all 99 loads of a fleet ended with the right bytes, and 42 of them, in four layouts, read under 1.25 copies (the earlier build read under 1.4 there, so the bug itself did not show). The fix does not help in two racks of two whose corrupt node also plans for the fleet: 21 of 57 runs read over 1.5 copies, against 22 of 57 before. There the other rack leaves the fleet, and the mate has no source but storage.
**Review,** by a separate review. Beside one corrupt holder, with storage refusing everyone, loads on real agents failed after 5 to 41 s in eight fleets, as before the fix. Beside two corrupt mates that each alone held some chunks, the last healthy node failed after 10 to 85 s in 10 runs, seven of them over 61 s, against 30 to 60 s in 6 runs before; none hung. In the simulator the cause is that a domain's count of quarantines starts again each time it joins the fleet's planner anew. The saving of reads that the fix is for was not measured.
