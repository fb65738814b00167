# L6. One read error at start deletes a whole disk copy, pinned or not
Status: fixed

**How it showed.** After one EIO from `record`, the copy was gone, and the log said nothing. A spell of errors from `data` did the same, a chunk at a time.

**Found by** the first reviews, of fe1f93d.

**Cause.** Both copies of the record were taken in one read, and any error counted as proof that the copy was unusable.

**Fix.** The two copies share no block, and are read apart, twice if need be. Without marks, every chunk is read back. A folder whose record still cannot be read
is charged and kept, until it is evicted, or its room is needed and it is not pinned. A chunk that gives an error keeps its mark for the next agent.
Each removal at start is logged, with its cause.

**Test.** `crates/cli/tests/cluster/local/disks/failures.rs`: `a_bad_sector_in_the_record_and_in_the_marks_costs_nothing`,
`a_copy_that_cannot_be_read_is_kept_until_its_room_is_needed` and `a_spell_in_which_no_data_can_be_read_does_not_cost_the_copy`. Each fails without the fix.

**Cost.** Up to 4 KiB more for each copy on disk. Both formats of the record are read, by earlier builds too.

**Review.** The first reproduction passes, and the earlier binary loads the new records with storage gone. Found L6a and L6b.
