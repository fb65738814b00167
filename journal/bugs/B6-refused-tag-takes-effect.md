# B6. A `tag` or `untag` that was refused takes effect
Status: fixed

**Found by** a separate test of the store's tools, by a model.

**How it showed.** With `chattr +i` on the tag's file, `tag` exited with 77, and `resolve` gave the new version.

**Cause.** The move was written before the head.

**Fix.** The head is first written again as it is, so its guard refuses the command before anything has moved. A later failure takes the move back.

**Test.** `python/tests/sources/test_tag_histories.py::test_a_guarded_head_holds_the_tag_at_every_moment`, and `test_a_tag_is_always_what_was_last_confirmed`.

**Cost.** One more write.
