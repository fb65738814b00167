# D501. A load passed one that wanted the same version in the accelerator, and took its room
Status: fixed

**Found by** the simulator (crowded seed 392), once loads could [pass each other](../passing.md). It was first excused as [L14c](L14c-rise-is-not-planned.md), which a review rejected.

**How it showed.** A load with `--tier accel` waited for room. A plain load of the same version passed it, and was spread over both tiers. The version was then pinned, and the first load was refused. With no pin it would have waited for the second's reader.

**Cause.** The rule took any copy of the same version for one that the waiting load could use, so it did not count that copy's room.

**Fix.** A copy is shared only if all of it lies in the waiting load's tiers.

**Test.** `a_load_does_not_spread_its_version_over_the_room_of_one_that_wants_it_in_the_accelerator`, and seed 392, which has no excuse any more.
