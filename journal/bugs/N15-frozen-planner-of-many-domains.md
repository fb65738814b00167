# N15. With 17 domains or more, a frozen planner stalls new loads
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** Twenty domains waited 9 to 11 s, and sixteen under 2.

**Cause.** `Election::poll_winner` waited 10 s for a candidate that may only be busy, whatever its kernel had said.

**Fix.** One that is known to have stopped is waited for 5 s, after which it would resign anyway. One whose kernel does not take the call is waited for 2 s.
We did not go down to the second that a small fleet waits, since overloaded planners pause for that long, and [each change costs thousands of handshakes](../region.md).

**Cost.** A planner that is so overloaded that it takes no call for 2 s, or answers no handshake for 5, is left sooner. No real region was run with this.

**Test.** `new_loads_of_a_large_fleet_do_not_wait_for_a_frozen_planner` failed 8 rounds of 8 before, and fails none now. `a_large_fleet_does_not_take_a_successor_without_power_for_busy` took 10.3 s, and now under 7.
