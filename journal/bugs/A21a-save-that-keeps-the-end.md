# A21a. `gc` deleted the last copy of a tagged version if a save had kept the end of its file
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** As [A21](A21-last-copy-of-a-tagged-version.md), with a file that ends in a frozen tensor.

**Cause.** Only the last chunk of the kept version's copy was read.

**Fix.** One kept copy of those bytes must verify whole. To hash only a copy that is newer than its record was rejected: `cp -p` and wrong clocks defeat that.

**Test.** `the_last_sound_copy_stays_though_a_save_has_left_the_other_ones_end_as_it_was`.

**Cost.** With `--delete-files`, also in a dry run, one kept copy is hashed for each file that may have the bytes of a going one.
