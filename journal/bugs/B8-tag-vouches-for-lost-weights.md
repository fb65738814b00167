# B8. `tag` vouches for weights that have changed or gone
Status: fixed

**Found by** a separate test of the store's tools, and one of what the documents admit, by a model.

**How it showed.** All 70 weights files had been saved over, and `tag` exited with 0. So it did for a deleted file, where absence is answered with 403.

**Cause.** Above 256 MiB it hashed every Nth file, which were the small ones. And the first denial ended the check with a warning.

**Fix.** Every last chunk is hashed, and every file is looked at. A denied file beside a readable one with the same ending counts as gone, unless the store answers 404 for what it lacks. At first any readable file would do, and a separate test of this fix showed that to refuse a login that may read only the configuration.

**Test.** `python/tests/sources/test_vouching.py::test_tag_hashes_the_last_chunk_of_every_file`, and `test_tag_sees_a_lost_file_where_absence_is_denied`, and `test_a_denied_file_only_warns_and_hides_no_loss`.

**Cost.** For 1,200 files, `tag` reads up to 5 GB in place of 256 MiB.
