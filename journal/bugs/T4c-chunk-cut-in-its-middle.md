# T4c. A copy on disk that had been cut short was staged again with a hole in it
Status: fixed

**How it showed.** A staged copy's data was cut to 100 bytes. The next `prefetch --tier disk` said "staged", and with storage gone a load failed with 65. No wrong byte was served.

**Cause.** Only chunks that began past the file's end were forgotten. The one that was cut kept its mark, and writing the later ones hid the cut.

**Fix.** A chunk that ends past the file's end is forgotten too. A coded one ends where its header says.

**Test.** `crates/cli/tests/cluster/local/disks/staged.rs::a_chunk_that_was_cut_in_its_middle_is_fetched_again_before_it_counts_as_staged`, which fails without the fix.

**Cost.** Each look at a copy that ends with a coded chunk reads 20 bytes.

**Review.** Found and fixed in the review of [T4a](T4a-deleted-copies-count-as-staged.md). Its author cut raw and coded copies at three places, with the agent up and down: all 18 then loaded
without storage, and uncut ones fetched nothing. Another person had found the same under `status`, and [that case](T4b-absent-pin-counts-as-staged.md) passes with this fix.
A third cut raw and coded copies at eight places, in and around the last chunk's header and one byte from the end. All 16 loaded without storage. The test fails with the fix undone.
