# B4e. A backup that is copied over a tag's files undoes a later move by 55530738
Status: open

**Found by** a model, while fixing B4c, whose fix bred it.

**How it showed.** This release sets a tag, the store is backed up, 55530738 moves the tag, and the backup is copied over the store. The tag is then as in the backup. An earlier copy of the head alone does no harm, and nor does the backup once this release has moved the tag again.
Conversely, if 55530738 was the last to set a tag in a store, a fill with higher moves of that build still wins, as it did before this release.

**Cause.** That build's moves have neither a time nor a forerunner, so only `@turn` says where they were made.

**Tried.** The backup leaves, byte for byte, what B4c's fill leaves, and the two need opposite answers. So no rule mends both. Both choices have been built: numbers from 1,000,001 passed this case, and failed B4c and B4d, which take no restore.

**Test.** `python/tests/sources/test_tag_histories.py::test_an_earlier_copy_of_all_of_a_tags_files_undoes_no_move`, whose second half is expected to fail.
