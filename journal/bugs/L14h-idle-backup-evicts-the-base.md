# L14h. The backup of an idle version can evict a base before a fine-tune has copied from it
Status: fixed

**How it showed.** In a test of the cache, with a full disk, a version was loaded and let go while a fine-tune with a name of its own had yet to copy from its base there. The base went, and the fine-tune was fetched whole. No byte is wrong.

**Found by.** The fixer of [L14b](L14b-backup-evicts-the-base.md), by reading.

**Cause.** A backup knows a base only by its name. That of a version in use waits for every load to copy, but that of an idle one does not.

**Tried, and not kept.** A backup waited while its victim shared a chunk's hash with a load that had yet to copy. The test below then passed. But in a second test of the cache, with that load held up,
another load evicted the waiting version, which was then in no tier. Without the change it was on disk. So a whole version is lost to save part of one.
The trial also compared whole manifests under the ledger's lock, at every poll.

**Fix.** The backup does not wait, but takes the other idle copies first. It compares hashes just before each eviction, outside the lock.
That alone failed in one run of two: the fine-tune's own backup took the room that had been made, and the base was the next victim. So that backup now lets the idle one go first.
A base that is the only idle copy is still evicted, since one of the two versions must be.

**Test.** `crates/cache/src/tests/tiers.rs::the_backup_of_an_idle_version_leaves_the_base_of_a_fine_tune_with_a_name_of_its_own`.

**Cost.** None.
