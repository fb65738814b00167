# R9c. A domain behind a slow uplink went alone, though it was gaining
Status: fixed

**How it showed.** Now and then the external judge's slow rack cost 1.8 copies, against a limit of 1.3 and the usual 1.1. The rack left the fleet for 20 s, and once its uplink
had healed it read the rest from storage. No chunk was read twice for that.

**Cause.** A domain goes alone if its upstream is accused and it has not grown for 8 s, and only healthy members' chunks counted as growth, as on fe1f93d. Here all 16 members were judged slow,
so the five chunks a second that they gained counted for nothing. Lost packets had stalled enough fetches for the accusation.

**Fix.** While no loader is healthy, a new chunk on any member is growth (`plan/domain.rs`).

**Test.** `crates/chain/src/plan/domain.rs::a_domain_of_slow_loaders_goes_alone_only_if_they_gain_nothing`, which fails without the fix. The simulator loses no packets, and 24 fleets with a slow uplink did not show it there.
On real links it showed in 1 of 8 plays just before the fix, and in none of 24 with it, at a load of up to 170. In at least three of those, no member was healthy while the upstream was accused.

**Cost.** A domain of slow loaders whose upstream really is faulty goes alone only once their own reads have ended. The false accusation remains: that is [R7](R7-silence-by-line.md).

**Review.** The test fails with the fix taken out. In the planner alone, a slow loader that stopped gaining went alone 8 s later, and reporting the same chunks again did not put that off.
One that gains a chunk every 7 s, or loses and regains the same one, kept its domain from going alone for all of 120 s. A healthy one does that too. By reading, a quarantined member's chunks also count while no loader is healthy.
Nothing was run on real links.
