# F116. A declared pin can be undone while etcd is down
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** After a restart, `unpin` and `evict` exited with 0, and both were undone later.

**Cause.** No declaration was known until the registry had answered.

**Fix.** Until then the agent goes by its own copy of the record.

**Test.** `a_declared_pin_is_kept_while_the_registry_is_away_and_gone_once_apply_has_returned`.
