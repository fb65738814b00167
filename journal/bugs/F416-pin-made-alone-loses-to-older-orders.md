# F416. A pin that a former member made alone can still lose to older orders
Status: open

**Found by** a separate test of [F408](F408-marks-of-another-fleet.md)'s fix, by a model. 0.4.0 has it too.

**How it shows.** A member misses `unpin --fleet`, runs with no registry, and pins that version. On its return it obeys the `unpin`, and any eviction, in two cases: its state disk was mounted only after the pin, or it ran alone as 0.4.0 and is upgraded as it returns.

**Cause.** Its marks do not show that the pin was made outside the fleet. In the first case they still name the fleet when they turn up. In the second, 0.4.0 never noted it.

**Weighed.** The state could become the former fleet's marks when it turns up on a lone agent. Two fixes of this step have each bred a loss, so that was not built.

**Test.** `a_state_that_comes_late_takes_the_pin_that_was_given_alone`, which is expected to fail.
