# D6a. A part for the accelerator drops a file that it needs
Status: open

**Found by** a separate test of the core, by a model.

**How it showed.** A whole version was spread. `run --tier accel --only` deleted one of its files and fetched it again, or failed without storage.

**Cause.** The part gets a new copy. The accelerator has no room for that file twice, so the load trims its own source.

**Tried.** Nothing. A rise moves such files to the new copy, but only for a whole version.

**Test.** `a_part_of_a_whole_spread_version_reaches_the_accelerator_without_storage`, which is expected to fail.
