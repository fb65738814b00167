# F128. The log of orders bred four bugs, before any release
Status: fixed

**Found by** a separate test of the fix, by a model.

**How it showed.**

1. With one node paused, an earlier `unpin` or `evict` undid a later `pin` or `prefetch` there.
2. `unpin --domains` took the pin of a namesake in another domain.
3. One stale answer from the store took a declared tag back on every node.
4. Two evictions that alternated above a declaration filled the record.

**Cause.** The first two came from recording an overtaken order again. The third took any lower move for a restore. In the fourth, every eviction above a rollout counted as needed.

**Fix.** An order is recorded once, and only asked about again. Only `apply` follows a lower move. An order that has been repeated is spent.

**Test.** `a_command_that_a_later_one_has_overtaken_on_a_paused_node_stays_so`, `a_command_that_insists_comes_after_the_load_that_did_not_see_it_but_not_after_the_next`, `a_declared_tag_is_followed_wherever_it_goes_but_to_an_earlier_move`, and `repeats_above_a_rollout_or_a_pin_make_room_too`.
