# L6d. Of two disk copies, one that a power cut had emptied was kept instead of a synced one
Status: fixed

**How it showed.** Found by reading, and shown on a real agent with the later copy made by hand: all its marks set, and holes for data. The agent deleted the sound copy, and the load then needed storage.

**Cause.** [L6c](L6c-unread-copy-ousts-its-replacement.md) counted chunks that were marked but never synced, and gave a tie to the later copy.

**Fix.** A copy that is whole and synced comes first.

**Test.** `crates/cli/tests/cluster/local/disks/failures.rs::a_copy_that_was_synced_is_better_than_a_later_one_whose_marks_outran_its_data`, which fails without the fix.

**Cost.** None.

**Review.** On a real agent with storage away, the twin with holes was made the later copy, the earlier one, and one with no marks. The load was right each time.
