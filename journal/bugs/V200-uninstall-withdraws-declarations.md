# V200. `helm uninstall` withdraws declarations that have no pin
Status: open

**Found by** a separate test of 0.4.0, by a model.

**How it shows.** After an uninstall and a new install, a model that `apply` declared without a pin is still listed, and the release's nodes never stage it.

**Cause.** The hook, `evict-all.sh`, runs `evict --nodes`. An eviction stays in the fleet's record, and ends earlier rollouts and unpinned declarations on its targets.

**Tried.** [V150](V150-chart-hooks.md) stopped the hook from applying an empty list, which saves declared pins. A local `evict` would not help, since it ends declarations too.

**Test.** `test_what_is_declared_is_staged_again_after_an_uninstall`.
