# R9b. Agents can go on planning for over 20 s after the last load
Status: fixed

**How it showed.** In 6 of 195,500 fresh seeds, after pauses or with late messages. All were idle within 9 s more. No load waits for it, and nothing is read.
**Cause.** Only the last seconds of one were traced, `lopsided` 20004718. A planner's summons arrived after its dismissal, so an idle node woke and joined another, which had to dismiss it again.
**Fix.** With [the index](../one-control-plane.md), nodes that have nothing to do with a version are not summoned. That seed failed in 14 of 400 orders, and now fails in none. The other five seeds were not recorded, so they were not tried.
**Test.** Those orders, in `testing/sim/tests/sim/seeds.rs::planning_ends_soon_after_the_last_load`.
**Cost.** None.
