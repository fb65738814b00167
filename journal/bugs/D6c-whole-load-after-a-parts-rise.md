# D6c. After a part has risen, a load of the whole version evicts its own files
Status: fixed

**Found by** a separate test of the cache's fixes, by a model.

**How it showed.** Four files of 4 MiB were spread over two tiers of 13 MB. After `run --only 'f[012]' --tier accel`, a plain `run` evicted the copy in the accelerator, and waited for storage. Before D6a's fix, the part itself needed storage.

**Cause.** The rise leaves two copies, neither whole. Nothing joins them in place, so `cut_victims` evicts a source.

**Fix.** If the files that rose are all that the old copy lacks, they return to it before anything is evicted, by the moves of a rise (`plan_return`). A load tries that once, and then evicts as before.

**Test.** `test_a_spread_version_needs_no_storage_after_a_part_has_risen` and `what_two_copies_hold_after_a_rise_is_loaded_without_fetching`. Both fail without the fix.
The second at first left the accelerator under a page to spare. The part then evicted its source and never rose, which is [L14c](L14c-rise-is-not-planned.md).

**Cost.** The files that return are hashed again, and the version's other readers wait for the move.
