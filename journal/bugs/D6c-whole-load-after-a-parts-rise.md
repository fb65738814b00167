# D6c. After a part has risen, a load of the whole version evicts its own files
Status: open

**Found by** a separate test of the cache's fixes, by a model.

**How it showed.** Four files of 4 MiB were spread over two tiers of 13 MB. After `run --only 'f[012]' --tier accel`, a plain `run` evicted the copy in the accelerator, and waited for storage. Before D6a's fix, the part itself needed storage.

**Cause.** By reading: the rise leaves two copies, neither whole. Nothing joins them in place, so `cut_victims` evicts a source.

**Tried.** Nothing yet.

**Test.** Its expected failure is in `python/tests/test_kept_parts.py`.
