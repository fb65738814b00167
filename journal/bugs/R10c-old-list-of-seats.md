# R10c. A domain that went by an old list of seats waited five minutes for the backstop
Status: fixed

**How it showed.** In `crowded` 21000953 a load took 290 s. One rack could not reach etcd, the most senior agent of another restarted, and the first then loaded a version that it had read before and evicted.
**Cause.** It followed the restarted agent, which no longer had a seat, while the rest followed another. That planner's roll call needed a proof to end without them.
[R10a](R10a-planner-without-a-proof.md) gave one only within a domain.
**Fix.** A domain that for 5 s follows a fleet planner with no seat has been silent to the registry, too (`plan/roster/mod.rs`). The slowest load of that seed now takes 41 s.
An agent that is alone in its domain gets a seat back, though not the senior one. Whoever still follows it is now [passed on](../rifts.md) to the true planner.
**A second way.** If etcd is emptied and then goes out of reach, two mates may each take itself for the senior. Their roll call never ends either, and a load took 322 s (`crowded` 21007013).
That is 2 of 16 orders of its messages. In the first, one mate still has the order from before the loss, and follows an agent that is now third. That one summons its two seniors, which answer and never join.
All four are listed and heard, so `explain_split` finds no failure.
**Its fix.** A mate that for 30 s answers promptly and does not join is excused (`RollCall::goes_by_another_order`). That seed failed in 12 of 48 orders before, and in none of 200 after.
Excusing the absent only at a planner whose own node follows another left 4 of 48: the true senior's roll call stayed open, and so the fleet's did.
**Test.** `testing/sim/tests/sim/stalls.rs::a_domain_that_follows_one_who_has_lost_its_seat_does_not_wait_for_the_backstop`, which fails without the fix. So does the one after it. The second way is `seeds.rs::waits_minutes_for_mates_that_go_by_another_order`.
**Cost.** Such a load still waits 30 s, and the two halves of its domain may each read a chunk.

**Review,** of the first fix. Its test fails without the fix. It was read for a way to this proof with nothing failed, and none was found. It was not tried on real agents.
