# B4d. 55530738 begins a second series for a tag that this release made
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** The tag was written by hand, and then moved by 55530738. `tag-history` lacked the earlier moves, and an earlier copy of the head undid the later ones. When both releases raced to make a tag, the history lacked moves in 4 of 15 tries, though `resolve` was right. That build's own `tag-history` hung on any tag that this release had made.

**Cause.** The fix of [B4a](B4a-back-fill-with-older-moves.md) begins a new tag at 1,000,001. That build begins at 1 whenever the head has no number.

**Tried.** Its moves leave the same bytes as those that B4a copies in, which must not count. So no rule for the moves can mend both, and B4a takes fewer steps to meet. The file `@turn` differs, since a fill does not overwrite it. But a restore of the whole folder does, and would then undo that build's moves in every tag, so that was not built.

**Fix.** It was built after all, for only those of that build's moves that lie above one of ours: see [B4c](B4c-second-fill-of-a-copied-store.md). That keeps B4a fixed, so every series begins at 1 again.

**Test.** `python/tests/sources/test_tag_histories.py::test_a_new_tags_moves_begin_where_55530738_looks_for_them`. With the real 55530738, its `tag-history` now ends, an earlier head undoes nothing, and none of 15 races loses a move.

**Cost.** As for B4c. 55530738's own readers are again misled by a fill, as they were in its own stores.

**Unreleased builds** up to 12ddd462 began a tag at 1,000,001. Such a tag still resolves, moves and lists its history. After a rollback by hand it still resolves and moves, but in a second series: its history had 2 moves of 4, and an earlier copy of its head undid the later ones. No release made such a tag, so there is no code for that.
