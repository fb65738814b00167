# F105. A returning node deletes what the fleet has pinned
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** It had missed `pin --fleet`, and then a refused `evict`, or a rollout that needed the room.

**Cause.** It took its duties newest first, and rollouts did not wait for them.

**Fix.** One function replays them oldest first, and rollouts are handed on only after the pins: see [replaying](../which-is-later.md#replaying-and-no-clocks).

**Test.** `a_missed_pin_comes_before_the_evictions_and_rollouts_that_it_held_off`, and `a_node_that_returns_ends_as_if_it_had_been_present`.
