# B4c. A store that began as a copy takes its original's later moves
Status: fixed

**Found by** a model, while fixing B4a.

**How it showed.** A store is copied, the tag moves in both, and the copy is filled again. The original's moves win if they have higher numbers, and were made by 55530738 or name a forerunner that both stores have.
The same goes for two stores that each got the tag from this release, if 55530738 has moved it in the older.

**Cause.** Such a move contradicts nothing.

**Tried.** Numbers of their own keep new series apart, but these two are one series. A writer of that build, or a rival, who moved the tag in this very store leaves the same bytes once an earlier head lands late. That move must count, so no rule can skip this one.

**Fix.** The moves are the same, but `@turn` is not: every writer of 55530738 overwrites it, and a fill does not. Ours now leaves the same word there and in its number's mark. While the two agree, nobody has won a later number here, so that build's moves above it are from elsewhere (`crates/store/src/moves/word.rs`).
A move by this release that follows one of those counts only if it is dated after the head's, so the tag is then where it was last set in either store. [B4e](B4e-restored-turn-undoes-a-move.md) is the price.

**Test.** `python/tests/sources/test_tag_histories.py::test_filling_a_store_that_began_as_a_copy_moves_no_tag` and `test_filling_a_store_with_moves_that_55530738_made_of_a_new_tag_moves_no_tag`. The first case was also run with the real 55530738 and `cp -an`.

**Cost.** Two more reads for each try for a number, and for each of that build's moves above a head.
