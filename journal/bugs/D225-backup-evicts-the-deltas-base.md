# D225. A version's own backup evicted its delta's base
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** RAM had room for one version, and the disk was full. The base was evicted 25 ms after the next step was admitted, and the whole version was fetched.

**Cause.** Backups waited only until a load had copied the chunks that it shares with other versions, which is before it asks for a delta.

**Fix.** They now wait until the load has rebuilt what it can, or knows that it has no delta (`Fill::spare_bases`).

**Test.** `test_a_full_disk_keeps_the_base_until_the_next_step_is_rebuilt`, which fails without the fix.

**Cost.** On a full disk, backups start only after the rebuild. A prefetch spares nothing while it stands aside for a reader.
