# L3. `prefetch --tier disk` says "staged" when the data is not on the disk
Status: fixed

**How it showed.** After a power cut during a prefetch, after a failed sync, or after `data` was deleted, the next prefetch exited with 0 over holes.

**Found by** the first reviews, of fe1f93d.

**Cause.** "Staged" rested on marks that were written with no sync of their data, and that outlived a failed sync.

**Fix.** A mark is 1 when its chunk is written, and 2 once the data, the record and the folders have been synced (`tiers/disk_copy.rs`, `disk/sync.rs`).
Only 2 counts for "staged" and for "on disk". A failed sync forgets all that it should have covered. A chunk that an earlier agent left at 1 is
synced, dropped from the page cache and read back first. Chunks past the end of `data` are forgotten.

**Test.** In `crates/cli/tests/cluster/local/disks/failures.rs`: `marks_that_outran_their_data_in_a_power_cut_do_not_count_as_staged`,
`a_prefetch_that_is_repeated_after_a_failed_sync_writes_again` and `a_copy_whose_data_was_deleted_is_staged_anew_with_or_without_a_restart`.
`power_cuts.rs` cuts the power at random moments in a stream of commands. Each fails without the fix.

**Cost.** Format: the new mark, which earlier builds take for the old. Every copy of an earlier build, and what a killed agent had not synced, is read once
at the next start, on one thread for each copy. Until then `ls` says "partial", though restores use it.

**Review.** The first reproductions pass, and so did 224 more random power cuts, and 20 rounds of loads, prefetches, cancellations and evictions at once under SIGKILL, half with rot. Staging 1 GB takes as long as before, with a fifth more CPU. The test in `coded.rs` that now leaves holes, where it cut `data` short, is as strict.
