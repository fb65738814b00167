# N15. With 17 domains or more, a frozen planner stalls new loads
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** Twenty domains waited 9 to 11 s, and sixteen under 2.

**Cause.** `Election::poll_winner` waits for a candidate that may only be busy.

**Fix.** None has been built.

**Test.** `new_loads_of_a_large_fleet_do_not_wait_for_a_frozen_planner`, expected to fail.
