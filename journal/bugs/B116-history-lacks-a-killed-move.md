# B116. A tag's history lacks a version that lookups gave
Status: open

**Found by** reading the fix of B113.

**How it shows.** Two commands move one tag, and both stall for over 5 s, each with its move on the way. The first lands, lookups give its version, and then the second lands. The tag ends right, but `tag-history` and `tag --back` pass over the first, and if its command wakes it moves the tag again. The history also lacks a confirmed move by 0.4.0 that overlaps with one of ours and is passed over, since that release does not make it again.

**Cause.** The second was decided without the first, and readers had stopped waiting for it.

**Tried, and failed.** [A patch](../history-by-dates.patch) lists a move that was passed over if, by the store's dates, readers had stopped waiting before its rival landed.
With the readers' wait set to 0, so that every race counts as stalled, the seeded test of orders then failed at six seeds of at most 80. Without the patch, at that same wait, it passed all 80.
The rival was decided without that move. So the history then has changes that nobody asked for, and `--back` and `untag` give answers that fit no order. Hiding the move is the lesser harm.

**Not built.** Readers cannot write, and a request cannot be recalled, so they must wait for ever ([B113](B113-two-killed-tags-take-the-tag-down.md)), guess, or take only moves that have a second file to confirm them.
With the last, 0.4.0's agents would serve a killed command's move that our `gc` does not count. Writes that must create their file could close it too, in stores that honour them: see [the design](../fenced-moves.md).

**Test.** `python/tests/sources/test_tag_histories.py::test_the_history_has_a_move_that_showed_while_its_rival_was_stalled` is expected to fail.
