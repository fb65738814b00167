# R9a. While seniority changed, a new fleet planner summoned every domain again for each one that joined it
Status: fixed

**How it showed.** In `wide` 1022815, one node sent 535 summonses in 40 ms. The seed had come to pass by chance, and failed again after an unrelated change.
**Cause.** Domains learn one by one that the senior's registration has lapsed. Each joined the next in line, and was at once summoned back by the old one.
The new planner ended as soon as it was deserted, and the next domain began another.
**Fix.** A fleet planner lives for at least a quarter of a second (`plan/fleet.rs`). That fleet then passed with 20 of 20 orders of messages.
**Test.** That seed in `testing/sim/tests/sim/seeds.rs::seeds_that_once_wasted_work_pass`, which fails without the fix.
**Cost.** None.

**Review.** Its test fails with the fix taken out. In 96 simulated fleets of 10 to 60 domains, the fleet planner lost etcd, died or kept pausing, or etcd was emptied. None flooded its peers,
and neither did any of 195,500 fresh seeds.
