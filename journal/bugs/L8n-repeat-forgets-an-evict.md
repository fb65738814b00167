# L8n. After a repeat of a spoilt version, an operator's `evict` of the earlier one does not stand
Status: open

**How it showed.** A spoilt version had evicted the earlier one on a node, and was started again. `evict --fleet` of the earlier one exited with 0. Once the spoilt one was cancelled,
the node staged the earlier one again, in 5 of 6 runs. Without the repeat it stayed away.
**Found by.** A tester of [L8k](L8k-spoilt-version-keeps-the-earlier-out.md), on real processes. It is a regression of that fix's second part, which stays because a node with neither version is worse.
**Cause.** At the repeat, `forget_evicted_by_stopped` in `crates/agent/src/rollout/fallback.rs` forgets that the earlier rollout was staged, while that is still on hold. So `note_eviction` finds nothing to give up.
**Fix.** None has been tried. Left to try: keep the entry and mark it as owed, and drop it only when it is due and has not been given up.
**Test.** `crates/cli/tests/cluster/registry/fallback.rs::an_operators_eviction_stands_after_a_repeat_of_the_spoilt_version`, which is expected to fail.
**Cost.** None.
