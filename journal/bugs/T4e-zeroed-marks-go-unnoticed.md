# T4e. A copy whose marks had been zeroed still counted as on disk
Status: fixed

**How it showed.** The next agent would have removed it. If an earlier state of the copy was written over it, its holes counted as staged.

**Found by.** A separate review of the disk fixes suggested it.

**Cause.** A copy's check read its record and the length of its data, but not its marks.

**Fix.** A chunk that has lost its mark is in doubt. It is read back, and then marked again or forgotten.

**Test.** In `crates/cache/src/tests/remount.rs`: `marks_that_were_zeroed_are_written_again` and `an_earlier_copy_of_the_folder_is_not_taken_for_whole_whether_mounted_or_copied_back`. Each fails without the fix.

**Cost.** Each check reads a byte for each chunk.

**Review,** by a separate review. Zeroed marks were written again by a prefetch, or by the idle agent after a minute, and the version then loaded after a power cut with storage down. With 1 MiB of data zeroed too, exactly that was fetched. A sound copy stayed "on disk" through its check, and its data was not read back.
