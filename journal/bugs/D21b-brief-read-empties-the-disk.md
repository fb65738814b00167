# D21b. A brief read of a part evicts another version's only copy
Status: open

**Found by** a separate test of the cache's fixes, by a model.

**How it showed.** A version of 30 MiB was whole in memory, and another of 20 only on a disk of 25 MB. `run --only f0 -- true` evicted that one in 5 trials of 5. In three, nothing was written in its place. D21's fix bred this.

**Cause.** `want_less_on_disk` lets the backup evict for the part in use. Its lease ends meanwhile, so the backup wants everything again, and has no room.

**Tried.** A draft that keeps the chosen part until the backup ends has not been run, and would still evict. D21's fix stays, since without it a serving part never reaches the disk.

**Test.** Its expected failure is in `python/tests/test_kept_parts.py`.
