# B7b. After one denied read, `tag` succeeded and did not move a tag that was written by hand
Status: fixed

**Found by** a model's new test, which plays each fault at each request of `tag`.

**How it showed.** The first read of the tag's file got 403. The command exited with 0, and the tag stayed.

**Cause.** The fix of B7 takes a file that was written by hand for a later rollback, even if it had not been able to read that file before.

**Fix.** It gives way only if it had seen the file otherwise, or absent.

**Test.** `a_tag_that_meets_an_error_has_moved_just_if_it_says_so`.

**Cost.** None.
