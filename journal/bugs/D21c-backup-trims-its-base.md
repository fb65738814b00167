# D21c. A backup trims the base that its own load is about to copy from
Status: fixed

**Found by** a separate test of the cache's fixes, by a model. The fix of [D21a](D21a-idle-file-beside-a-staged-part.md) bred it, and no release had it.

**How it showed.** A version of 81 MiB was on a disk of 100 MiB, with one file staged. After a reboot its successor, which differed by 1 MiB, read 78 to 81 MiB from storage.

**Cause.** A backup holds back an eviction while a load restores, but did not hold back a trim.

**Fix.** A backup trims nothing while any load restores.

**Test.** `a_backup_trims_its_base_beside_a_staged_part_only_after_copying_from_it`, which fetches 41 chunks instead of 1 without the fix.

**Cost.** Such a backup begins later.
