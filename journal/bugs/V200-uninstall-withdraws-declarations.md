# V200. `helm uninstall` withdraws declarations that have no pin
Status: open

**Found by** a separate test of 0.4.0, by a model.

**How it shows.** After an uninstall and a new install, a model that `apply` declared without a pin is still listed, and the release's nodes never stage it.

**Cause.** The hook, `evict-all.sh`, runs `evict --nodes`. An eviction stays in the fleet's record, and ends earlier rollouts and unpinned declarations on its targets.

**Tried.** [V150](V150-chart-hooks.md) stopped the hook from applying an empty list, which saves declared pins. A local `evict` would not help, since it ends declarations too.

Two promises ask for this between them: an uninstall evicts every version that is neither leased nor pinned, and an eviction ends unpinned declarations on its targets.
To spare declared versions would break the first. To declare them again in the hook would have the agents load them before they go. To do so at the next install would also undo evictions that were meant.
A fix needs a kind of eviction that the record does not keep, which is a new command. A chart with `models` is not affected, since each install applies those.

**Test.** `test_what_is_declared_is_staged_again_after_an_uninstall`.
