# F416. A pin that a former member made alone can still lose to older orders
Status: partly fixed

**Found by** a separate test of [F408](F408-marks-of-another-fleet.md)'s fix, by a model. 0.4.0 has it too.

**How it shows.** A member misses `unpin --fleet`, runs with no registry, and pins that version. On its return it obeys the `unpin`, and any eviction, in two cases: its state disk was mounted only after the pin, or it ran alone as 0.4.0 and is upgraded as it returns.

**Cause.** Its marks do not show that the pin was made outside the fleet. In the first case they still name the fleet when they turn up. In the second, 0.4.0 never noted it.

**Fixed for the late mount.** The marks from before it stay the lone agent's, and those that turn up become its former fleet's.

**Left.** 0.4.0's marks are the same whether or not it repeated the pin alone. Only the pin's date in its list differs.
To take that date as a mark would move the record's numbers above it, so each node that is upgraded after a fleet `pin` would write the record at once. In a mass restart that is worse than this bug, which ends with the upgrade.

**Tests.** `a_state_that_comes_late_takes_the_pin_that_was_given_alone`. `a_pin_that_a_member_of_0_4_0_repeated_alone_outlasts_the_unpin_that_it_had_missed` is expected to fail.
