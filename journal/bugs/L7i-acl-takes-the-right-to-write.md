# L7i. The ACL that keeps a reader takes away its right to write
Status: fixed

**Found by** a separate test of the store's fixes, by a model.

**How it showed.** Two publishers shared a group, under umask 007. Once the second had moved a tag, the first could not write its file by hand.

**Cause.** The fix of L7g gave the old owner an entry for reading, and a user's entry hides those of its groups.

**Fix.** The entry keeps each right that the user had and that a group has.

**Test.** `test_a_publisher_in_a_group_that_may_write_can_still_write_a_tag_by_hand`.
