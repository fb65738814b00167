# T12f. A store that was unmounted under the agent failed its loads
Status: fixed

**Found by** a reading of what fixed bugs had left, by a model. [T12d](T12d-unmounted-in-mid-load.md) had only changed the exit code.

**How it showed.** `--store` was itself a mount point, and was away for a while. Loads exited with 1, against promise 17.

**Cause.** A file that is missing from an empty directory counted as missing from the store.

**Fix.** Once a process has read from a directory, its being empty is an outage, as its absence is (`crates/store/src/backend/directory.rs`). The look now follows the read at once, where it followed the load's failure.
[T12g](T12g-never-mounted-store-fails-loads.md) is what is left.

**Test.** `test_a_store_that_is_unmounted_in_mid_load_is_waited_for`, which fails without the fix. It replaces T12d's.

**Cost.** One look at the store's top folder for each file that is missing. A store that is emptied for good makes loads wait until their timeout, or the agent's restart.
