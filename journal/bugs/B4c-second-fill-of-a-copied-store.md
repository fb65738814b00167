# B4c. A store that began as a copy takes its original's later moves
Status: open

**Found by** a model, while fixing B4a.

**How it showed.** A store is copied, the tag moves in both, and the copy is filled again. The original's moves win if they have higher numbers, and were made by 55530738 or name a forerunner that both stores have.
The same goes for two stores that each got the tag from this release, if 55530738 has moved it in the older.

**Cause.** Such a move contradicts nothing.

**Tried.** Numbers of their own keep new series apart, but these two are one series. A writer of that build, or a rival, who moved the tag in this very store leaves the same bytes once an earlier head lands late. That move must count, so no rule can skip this one.

**Test.** `python/tests/sources/test_tag_histories.py::test_filling_a_store_that_began_as_a_copy_moves_no_tag` and `test_filling_a_store_with_moves_that_55530738_made_of_a_new_tag_moves_no_tag`, which are expected to fail.
