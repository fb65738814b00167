# F17. `pin` takes one model's name with another's digest
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** After such a `pin`, `run` of the same words started on the wrong model, even after `unpin` and a restart.

**Cause.** `pin` gave the cache the name unchecked, and loads trust every name that the cache has.

**Fix.** A new name first passes a load's check. If that refuses it, `pin` exits with 66. If it has no answer in 8 s, the version is pinned under the names that it had.

**Test.** `test_a_pin_vouches_for_no_name` in `python/tests/test_fleet_commands.py`.

**Cost.** A wrong name that an earlier build has noted stays until the version is evicted.
