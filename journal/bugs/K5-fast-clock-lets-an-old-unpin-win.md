# K5. One fast clock lets an old `unpin` win
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** After one `pin` under a clock that was a day ahead, an older `unpin --fleet` took a later local pin on another node.

**Cause.** A local act's date was compared with the record's numbers.

**Fix.** No date is. Keeping wins where neither saw the other: see [replaying](../which-is-later.md#replaying-and-no-clocks).

**Test.** `where_a_local_command_and_an_order_did_not_see_each_other_the_pin_stays_until_the_next`, and `a_node_that_returns_ends_as_if_it_had_been_present`, whose clocks are random.

**Cost.** A later `unpin --fleet` from the same absence must be repeated. `status` says so.
