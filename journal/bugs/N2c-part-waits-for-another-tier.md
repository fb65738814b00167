# N2c. A small part waits for a larger load into another tier
Status: fixed

**Found by** reading, and confirmed by a separate test of the core, by a model.

**How it showed.** `run --only f --tier accel` took 32 s, against 4, beside a load of the whole version into RAM.

**Cause.** The relay writes each chunk through one fill. So the cache admits a second copy only if no other is fetching any of its part.

**Fix.** While it is queued, its chunks count as one more reader's in the other's transfer (`Relay::queue_part`). So a small part goes first, and is then admitted and copied.

**Test.** `python/tests/sources/test_waiters.py::test_a_small_part_does_not_wait_for_a_whole_load_into_another_tier`.
