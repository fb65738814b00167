# F410. A later rollout of one file cancels a missed eviction of the whole version
Status: fixed

**Found by** a separate test by a model. 0.4.0 has it too.

**How it showed.** A stopped node missed `evict --fleet`, and then `prefetch --only`. It kept all the weights, where the others had one file.

**Cause.** Any later rollout overtook an eviction, which spares a node from fetching what it has.

**Fix.** A part's rollout waits for the eviction. If the copy is in use, or the eviction fails, the rollout still overtakes it, so that it never waits for long.

**Test.** `a_later_rollout_of_a_part_waits_for_a_missed_eviction_unless_that_cannot_be_obeyed_now`.

The same test found that a local `unpin` does not end a fleet's pin that is waiting for a copy. It exits with 66, and a failed command changes nothing, so that stays. `unpin --nodes` ends it.
