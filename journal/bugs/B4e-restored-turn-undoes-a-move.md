# B4e. A backup that is copied over a tag's files undoes a later move by 55530738
Status: fixed

**Found by** a model, while fixing B4c, whose fix bred it.

**How it showed.** This release sets a tag, the store is backed up, 55530738 moves the tag, and the backup is copied over the store. The tag is then as in the backup. An earlier copy of the head alone does no harm, and nor does the backup once this release has moved the tag again.
Conversely, if 55530738 was the last to set a tag in a store, a fill with higher moves of that build still wins, as it did before this release.

**Cause.** That build's moves have neither a time nor a forerunner, so only `@turn` says where they were made.

**Tried.** The backup leaves, byte for byte, what B4c's fill leaves, and the two need opposite answers. So no rule mends both. Both choices have been built: numbers from 1,000,001 passed this case, and failed B4c and B4d, which take no restore.

**Tried again.** That holds only for what we write now. So each of our moves was made to take two numbers, and to leave the lower with no move ([the patch](../empty-number.patch)).
A fill from a store of 55530738 puts a move there, and a restore does not, so `@turn` was believed only once that had happened. This bug's test passed, as did B4a's and the first of B4c's.
But a store whose tag this release began has no move under that number either. B4c's second test failed, and so did 2 of 12 seeds of `test_a_tag_is_always_what_was_last_confirmed`, after a writer with a stale view. It was dropped.

To undo B4c's fix would be worse. There a fill that overwrites nothing moves the tag to another store's version. Here a backup overwrites the tag's file, and the tag is then what that file says.

**Fix.** The two cases cannot be told apart, so a move with no date above the head is an error, for tags and URLs. The next `tag` or `publish` ends it. See [the design](../one-writer-of-tags.md).

**Test.** `python/tests/sources/test_tag_histories.py::test_a_move_that_may_be_another_stores_fails_resolve`.
