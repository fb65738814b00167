# A6. A node that had lost its list of pins told `gc` that nothing was pinned
Status: fixed

**Found by** a separate test of the store's tools, by a model, and a separate check of recorded requests, by a model.

**How it showed.** The agent refused `evict`, and `gc` deleted the pinned version's files.

**Cause.** A status could not say that it was incomplete.

**Fix.** It says when the node cannot vouch for its pins or tiers, and `gc` counts that node as silent.

**Test.** `a_node_cannot_vouch_while_its_list_or_a_tier_is_away_until_that_is_forgotten` and `gc_fails_and_retires_nothing_while_a_node_cannot_vouch_for_what_it_holds`.

**Cost.** An agent of 55530738 cannot vouch either, so `gc` waits for the end of an upgrade.
