# B113. Two killed `tag`s take the tag down
Status: fixed

**Found by** a separate test of the fix of B101.

**How it showed.** One's move landed after the other had fenced it. `resolve`, `run`, `versions` and `gc` then failed until somebody tagged again.

**Cause.** Readers refused a fenced last move, since a rival might yet pass over it.

**Fix.** They wait until the fence is 5 s old, and then go by that move, as the next writer will. That leaves [B116](B116-history-lacks-a-killed-move.md).

**Test.** `python/tests/sources/test_tag_histories.py::test_two_rivals_that_are_killed_leave_a_tag_that_resolves_and_stays`.
