# F118. `evict` is refused just after `apply` has ended a pin
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** 12 of 12 exited with 76, for good.

**Cause.** Nodes release such a pin a moment after `apply` returns.

**Fix.** An eviction first takes up the record, and waits for a pin that is no longer declared.

**Test.** `a_declared_pin_is_kept_while_the_registry_is_away_and_gone_once_apply_has_returned`.

**Cost.** `ls` may still show the pin for that moment.
