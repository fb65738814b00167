# F111. Evictions fill the record for good
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** After about 220 that named 100 nodes each, every command failed.

**Cause.** Spent orders were dropped by count, and only by another order.

**Fix.** Every edit ends by dropping them, by size too. Commands leave 2 kB, so that a full record can be put back.

**Test.** `spent_orders_make_room_but_not_one_that_holds_back_a_pin_or_a_rollout`.
