# R13. The only mate of a corrupt planner reads storage for what another domain holds
Status: open

**How it showed.** `chunks_from_a_corrupting_relay_reach_no_reader` read 1.60 copies at a load of 170, against its limit of 1.5. Every load ended, with the right bytes.
On three starved cores, 2 runs of 33 at 5fb41bb read 1.47 and 1.48, so the bug is older than that. With the fault always on the small rack's planner, 3 of 20 read 1.40 to 1.57, and the rest under 1.2.
**Found by** that test.
**Cause.** It takes two accusers to cast a node out. The mate is one, so it secedes, and joins the fleet as a domain of its own. The other rack, which plans for the fleet, is also only one,
and secedes about 3 s later, before the mate's second accusation. It then plans for nobody else. If the mate has not fetched the rest by then, its only planner is the corrupt node again, so it secedes once more, and reads storage.
**Tried.** A stuck domain put off seceding for 6 s when its route gained a domain. Of twelve simulated runs, that mended two of the five bad ones and spoilt a good one. It was not kept.
Not tried: the mate could bring its accusation with it, so that the fleet's planner has two at once.
**Test.** `testing/sim/tests/sim/rereads.rs::the_only_mate_of_a_corrupt_planner_is_fed_by_the_other_rack` is expected to fail, with up to 1.94 copies. The test on real processes is unchanged, and can still fail on a starved machine.
