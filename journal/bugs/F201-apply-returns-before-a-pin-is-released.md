# F201. `apply` returns before a pin that it has dropped is released
Status: open

**Found by** a separate test of 0.4.0, by a model, as part of [F118](F118-evict-is-refused-just-after-apply.md).

**How it shows.** `apply` exits with 0, and `ls` still shows the pin for a moment. A paused node keeps it until it wakes, and `apply` does not name that node.

**Cause.** `apply` waits only for what its file declares. Each node releases a pin when it next takes up the record.

**Tried.** F118 made `evict` wait for such a pin, so that it is not refused. `apply` itself is unchanged.

**Test.** `test_apply_succeeds_only_once_a_dropped_pin_is_released`.
