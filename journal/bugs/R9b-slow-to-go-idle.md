# R9b. Agents can go on planning for over 20 s after the last load
Status: open

**How it showed.** In 6 of 195,500 fresh seeds, after pauses or with late messages. All were idle within 9 s more. No load waits for it, and nothing is read.
**Cause.** Only the last seconds of one were traced, `lopsided` 20004718. A planner's summons arrived after its dismissal, so an idle node woke and joined another, which had to dismiss it again.
**Fix.** None was tried.
**Test.** That seed in `testing/sim/tests/sim/seeds.rs::no_fresh_seed::keeps_planning_long_after_its_last_load`, which is expected to fail.
**Cost.** None.
