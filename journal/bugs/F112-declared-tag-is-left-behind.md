# F112. The fleet stops following a declared tag
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** After a restore of the store, a move that landed twice, 1,440 repeats, or a move by 0.3.0. `status` showed nothing.

**Cause.** A move needed a higher number, and the exact date of the fleet's last one in its history.

**Fix.** It goes by what the tag [resolves to](../the-fleets-record.md#following-a-tag), and reads no history. `status` names a tag that cannot be followed.

**Test.** `a_declared_tag_is_followed_through_a_restore_of_the_store_and_status_says_if_it_cannot_be`, and `a_declared_tag_is_followed_whatever_the_stores_numbers_do`.
