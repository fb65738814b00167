# B6a. A `tag` that is refused removes the tag
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** A login that may neither read nor write the tag's file got 77, and the tag then gave 66. It came with the fix of B6.

**Cause.** The move was taken back to "removed", since an unreadable head counted as none.

**Fix.** It goes back to the last move. If there is none to be seen either, our move's file is deleted.

**Test.** `python/tests/sources/test_tag_histories.py::test_a_login_that_may_neither_read_nor_write_the_head_leaves_the_tag`.

**Cost.** None.
