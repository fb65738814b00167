# F110. An old eviction takes a copy that was loaded later
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** On a new node, on one that had been paused, and on one that had the version pinned when it returned.

**Cause.** A waiting eviction overruled loads, and a node that thought itself in touch went by what it had heard.

**Fix.** A pin refuses for good, any later load calls an eviction off, and each load is settled with the registry: see [replaying](../which-is-later.md#replaying-and-no-clocks).

**Test.** `a_missed_eviction_waits_for_a_lease_and_any_later_load_calls_it_off`, `only_a_load_that_is_served_calls_off_an_eviction_and_it_needs_no_clock`, and `a_node_that_returns_ends_as_if_it_had_been_present`.

**Cost.** One read of the record for each burst of loads, which no load waits for.
