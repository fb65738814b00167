# F6. A torn backup of the disk tier counts as staged
Status: fixed

**Found by** a separate test of the fleet's tools, by a model.

**How it showed.** A backup held a copy's early data and late marks. After its restore, `prefetch --tier disk` exited with 0, and the node could not start without the store.

**Cause.** Marks were believed beside any data file.

**Fix.** A sync gives the marks the data file's time of change, which no copy of that file can have. Where the two differ, every chunk is read back before it counts.

**Test.** `a_torn_backup_is_mended_before_it_counts_as_staged` and `coded_copies_that_must_be_read_through_all_stay_on_a_full_disk`.

**Cost.** Each copy on disk is read through once after the upgrade, after a restore, and after a restart in the middle of its writing.
