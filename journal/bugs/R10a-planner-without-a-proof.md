# R10a. A planner that saw no failure itself kept its followers waiting for the backstop
Status: fixed

**How it showed.** In the simulator, after [R10](R10-reading-again-without-proof.md), a load of 17 s took 33 s, or went over a minute without a chunk.
One fault was enough: a cut between the loaders and their senior. So was the senior's restart while they could not reach etcd.
Of 1,000 small fleets of each kind, 9 and 4 waited like that, and none before R10.
**Cause.** The loaders followed a node that heard everyone, while the rest followed another. Its roll call needed a proof to end without those, and it had none.
**Fix.** A follower that has got nowhere for 10 s reports the failure of the senior whom it passed over. A follower whom the registry has not listed
for 5 s has been silent to it. Either lets the roll call end after 15 s, as any other failure does (`plan/roster/roll_call.rs`). None of those fleets now waits.
**Test.** `testing/sim/tests/sim/stalls.rs::nodes_that_cannot_reach_their_senior_do_not_wait_for_the_backstop` and
`nodes_that_go_by_an_old_order_of_seniority_do_not_wait_for_the_backstop`, which fail without the fix.
**Cost.** The protocol's `FollowerState` gains `detour`. A split that neither explains is still left to the backstop.

**Review.** Each half of the fix was taken out in turn, and its own test then failed. In 1,296 simulated fleets the cut or the restart came long before the load, just before it or during it,
with and without etcd, in one domain or several. None waited for the backstop or made a false proof. A senior's restart a second before the load still costs 36 s.
A fresh seed then showed the same stall between domains: [R10c](R10c-old-list-of-seats.md).
By reading: a planner keeps such a proof for as long as it lives, where others lapse after 40 s. And the log then calls a follower silent that was silent only to the registry.

**What it left.** A wait for the backstop is [P12](P12-a-minute-without-a-chunk.md), and its second read [P1a](P1a-backstop-reads-again.md).
