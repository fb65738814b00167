# N2c. A small part waits for a larger load into another tier
Status: open

**Found by** reading, and confirmed by a separate test of the core, by a model.

**How it showed.** `run --only f --tier accel` took 32 s, against 4, beside a load of the whole version into RAM.

**Cause.** The relay writes each chunk through one fill. So the cache admits a second copy only if no other is fetching any of its part.

**Fix.** None has been tried, for lack of time. The queued part would have to go first in the other's transfer, and be copied once it is there.

**Test.** `python/tests/sources/test_waiters.py::test_a_small_part_does_not_wait_for_a_whole_load_into_another_tier`, expected to fail.
