# B101. A failed `tag` undoes a confirmed one
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** Two machines moved one tag, and each met 503s for a few seconds. One exited with 1, the other with 0, and the tag stayed on the old version. `untag hf://...` could exit with 1, and have removed the URL.

**Cause.** A failure after the move was repaired by writing the old value as a newer move, though a rival's could be on its way. A URL's writer knew no unknown outcome.

**Fix.** Nothing is taken back: see [the design](../fenced-moves.md). A failure once the move may have landed gives 74, for tags, URLs and a version's record alike. A head that cannot be written is no failure.
Only a move to a version that `gc` has freed meanwhile is followed by another, on the condition that the tag still names that version.

**Test.** `crates/store/tests/store/gc/tag_orders.rs`, `python/tests/sources/test_tag_histories.py::test_a_move_that_gets_no_answer_is_unknown_and_is_not_taken_back` and `test_url_moves.py::test_an_untag_that_fails_leaves_the_url_or_says_that_it_may_not_have`.

**Cost.** Some commands that failed with 1 or 77 now give 74.
