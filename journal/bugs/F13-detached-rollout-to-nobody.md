# F13. `prefetch --detach` to nobody succeeds
Status: fixed

**Found by** a separate test of the manual, by a model.

**How it showed.** A mistyped rack gave exit code 0.

**Cause.** It returned before it looked.

**Fix.** It looks once, and fails as a waiting `prefetch` does. The rollout stays, for any node that joins.

**Test.** `a_detached_rollout_fails_for_a_name_that_matches_nothing`.

**Cost.** One survey of the targets, if any are named.
