# F9a. A backup that is unpacked over a tier undoes an `evict` of 55530738
Status: fixed

**Found by** a separate test of backups and restores, by a model.

**How it showed.** The version was on disk again.

**Cause.** That build did not note which copies an eviction was of, and the folder kept its newer stamp.

**Fix.** Once all the node's folders are at hand, each such eviction covers the copies from before it, but for those that are there. Its date alone would also hit a copy that the same agent had loaded again.

**Test.** `an_eviction_of_55530738_reaches_a_restored_copy_and_spares_one_that_was_loaded_since`.

**Cost.** None.
