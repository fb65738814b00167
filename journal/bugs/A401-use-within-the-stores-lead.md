# A401. `gc` missed another fleet's use if the store's clock was ahead
Status: fixed

**Found by** a reading of the fix of [A110](A110-second-fleet.md), by a model.

**How it showed.** A retirement is dated by the store's clock. If that is 400 s ahead, a use 200 s after the retirement seemed to come before it, unless the agent looked within the lead. So it took no lock.

**Cause.** The agent compared two clocks, and cannot read the store's, since it never writes.

**Fix.** `gc` has read both. If the store is ahead, the record also has the time by `gc`'s machine, and agents go by that.
To object to any retirement that follows the last look needs no clock, but would restore every version that was used in the ten minutes before its retirement.

**Test.** `a_use_that_ended_within_the_lead_of_the_stores_clock_counts` and `a_retirement_is_dated_by_a_store_that_is_ahead_and_by_this_machine_too`.

**Cost.** One more field, which 0.4.0 ignores. The two fleets' machines must still agree on the time.
