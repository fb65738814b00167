# B4a. Moves that name no forerunner still win in a merged store
Status: fixed

**Found by** reading the fix of B4, by a model.

**How it showed.** The old store's tag was moved by 55530738. Its moves are copied into a new store that has fewer, and the tag goes back. A move whose forerunner is the same in both stores wins alike, if the two then took different numbers.

**Cause.** Such a move contradicts nothing, and is just what a rival, or a writer of that build, leaves in the same store.

**Tried.** To skip it above a move that has a time would lose that build's confirmed move whenever an earlier head lands late. The two cases leave the same bytes, so no rule can tell them apart.

**Fix.** That holds only while both series use the same numbers. A new tag or URL then began at 1,000,001, so every move that was copied in from an earlier release lay below its head. A random beginning was rejected, since two rivals who make one tag would choose two. The fix of [B4c](B4c-second-fill-of-a-copied-store.md) has replaced that, and its cost below has gone.

**Test.** `python/tests/sources/test_tag_histories.py::test_filling_a_store_with_moves_that_name_no_forerunner_moves_no_tag`, and `test_filling_a_new_store_from_one_of_55530738_moves_no_tag`, with that build's own files.

**Cost.** Up to two more reads when a head has no number. 55530738 reads, moves and removes such a tag, but its `tag-history` counts down to 1, and had not ended after 20 s. If 55530738 moves such a new tag while its head is deleted or written by hand, it begins at 1, and an earlier copy of the head would then undo its move: see [B4d](B4d-two-releases-split-a-tag.md).
