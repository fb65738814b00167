# D6a. A part for the accelerator drops a file that it needs
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** A whole version was spread. `run --tier accel --only` deleted one of its files and fetched it again, or failed without storage.

**Cause.** The part gets a new copy. The accelerator has no room for that file twice, so the load trims its own source.

**Fix.** A part rises as a whole version does: its files in the accelerator pass to the new copy, and count as trimmed in the old one. The copy's other files make room for that,
and then idle versions.

**Attempts.** With the rise alone, the first test still failed. There the load was one page short beside an idle version, and evicted all of its own source in preference to that.

**Test.** `a_part_of_a_whole_spread_version_reaches_the_accelerator_without_storage`. In `rising.rs`, `any_part_of_a_spread_version_reaches_the_accelerator_without_fetching` and
`the_rise_of_a_part_that_fails_or_is_cut_short_leaves_the_version_as_it_was`.

**Cost.** An idle version may be evicted to save a fetch. The version's other readers wait for the rise.
