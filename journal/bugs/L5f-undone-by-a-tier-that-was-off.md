# L5f. `evict` and `unpin` were undone by a tier that a flag had turned off
Status: fixed

**How it showed.** A version was evicted under `--disk-size 0`, and was back once the disk was on. One that was unpinned with the accelerator off was pinned again after a start with RAM off.

**Found by.** A separate review of the cache, on real processes.

**Cause.** `evict` left no note. `unpin` left [its note](L5b-unpinned-version-is-pinned-again.md) only in the memory tier that was on.

**Fix.** `evict` leaves a note in `--state-dir` for each tier that is off. The next start with that tier withdraws the copies that are older, and removes the note. Undoing an earlier agent's pin leaves the lasting note if any tier is off.

**Test.** In `crates/cache/src/tests/flags.rs`: `a_version_that_was_evicted_while_a_tier_was_off_stays_away_until_it_is_loaded_again` and `an_unpin_with_one_memory_tier_off_outlasts_a_start_with_only_that_one`. Each fails without the fix.
`an_unpin_that_cannot_be_noted_fails_and_holds_once_it_is_repeated` counted on the evicted copy coming back, and now demands that it does not.

**Cost.** Format: an empty file for each evicted version and each tier that is off, which earlier builds ignore. A `--state-dir` that hangs delays `evict` and every start by 5 s.
If one of these new notes cannot be written, the agent only warns, since most nodes never had the tier that is off.

**Review,** by a separate review. The first script passes, and an eviction with the disk off held through a kill and a power cut, while a copy staged afterwards stayed. A note that outlived a rollback deleted a copy that had since been staged and pinned, 3 times of 3. By reading, the changed test is as strict for a cached version, and stricter for an evicted one.

The deletion is fixed as [L5h](L5h-old-note-deletes-a-staged-copy.md).

**Left open in 0.2.0.** If `--state-dir` cannot be written, such an `evict` succeeds with only a warning in the log, and the copy is back with its tier.
`crates/cache/src/tests/flags.rs::an_eviction_that_cannot_be_noted_fails_or_holds` is expected to fail.

**Closed** with [pins in one file](../pins-in-one-file.md). `evict` fails while the disk tier is off, and if it cannot write the list for a memory tier that is. `pin_list.rs` tests both.
