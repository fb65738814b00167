# B4d. 55530738 begins a second series for a tag that this release made
Status: open

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** The tag was written by hand, and then moved by 55530738. `tag-history` lacked the earlier moves, and an earlier copy of the head undid the later ones. When both releases raced to make a tag, the history lacked moves in 4 of 15 tries, though `resolve` was right.

**Cause.** The fix of [B4a](B4a-back-fill-with-older-moves.md) begins a new tag at 1,000,001. That build begins at 1 whenever the head has no number.

**Tried.** Its moves leave the same bytes as those that B4a copies in, which must not count. So no rule for the moves can mend both, and B4a takes fewer steps to meet. The file `@turn` differs, since a fill does not overwrite it. But a restore of the whole folder does, and would then undo that build's moves in every tag, so that was not built.

**Test.** `python/tests/sources/test_tag_histories.py::test_an_earlier_head_undoes_no_move_of_a_series_that_55530738_began_anew`, which is expected to fail.
