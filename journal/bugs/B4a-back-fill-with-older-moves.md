# B4a. Moves that name no forerunner still win in a merged store
Status: open

**Found by** reading the fix of B4, by a model.

**How it showed.** The old store's tag was moved by 55530738. Its moves are copied into a new store that has fewer, and the tag goes back. A move whose forerunner is the same in both stores wins alike, if the two then took different numbers.

**Cause.** Such a move contradicts nothing, and is just what a rival, or a writer of that build, leaves in the same store.

**Tried.** To skip it above a move that has a time would lose that build's confirmed move whenever an earlier head lands late. The two cases leave the same bytes, so no rule can tell them apart.

**Test.** `python/tests/sources/test_tag_histories.py::test_filling_a_store_with_moves_that_name_no_forerunner_moves_no_tag`.
