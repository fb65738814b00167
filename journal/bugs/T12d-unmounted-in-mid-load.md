# T12d. A store that was unmounted in mid-load failed it with 65, and the next with 66
Status: fixed

**How it showed.** `--store` was itself a mount point, and was remounted during a load. The load said that a file was missing from the store, and the next that the version was not published.

**Found by** a separate review of the clients, on real processes.

**Cause.** T12b's look at the directory was taken only when the manifest was unknown.

**Fix.** It is taken whenever a load would end with 65 for its source, or with 66. If the directory is empty, that is the error, with exit code 1.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_store_that_is_unmounted_in_mid_load_is_not_called_spoilt_or_unpublished`, which fails without the fix.

**Cost.** The load still fails, as stores.md says, and does not wait for the mount. An agent that is given an empty directory on purpose now names that, with 1, when its peers
cannot read a version either. A mount that is back in the instant between the last read and the look still gives 65.

**Review,** by a separate review. Unmounted the store in mid-load. That load and the next exited with 1 and named the empty directory.

**What it left.** Such a load now waits: [T12f](T12f-unmounted-store-fails-loads.md).
