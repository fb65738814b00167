# F112. The fleet stops following a declared tag
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** After a restore of the store, a move that landed twice, 1,440 repeats, or a move by 0.3.0. `status` showed nothing.

**Cause.** A move needed a higher number, and the exact date of the fleet's last one in its history.

**Fix.** It goes by what the tag [resolves to](../the-fleets-record.md#following-a-tag), and reads no history. `status` names a tag that cannot be followed.

**Test.** `status_says_when_a_declared_tag_has_gone_back_and_its_next_move_is_followed`, and `a_declared_tag_is_followed_wherever_it_goes_but_to_an_earlier_move`.
