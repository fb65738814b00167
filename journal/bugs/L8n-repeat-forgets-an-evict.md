# L8n. After a repeat of a spoilt version, an operator's `evict` of the earlier one does not stand
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** A spoilt version had evicted the earlier one on a node, and was started again. `evict --fleet` of the earlier one exited with 0. Once the spoilt one was cancelled,
the node staged the earlier one again, in 5 of 6 runs. Without the repeat it stayed away.
**Found by.** A separate review of [L8k](L8k-spoilt-version-keeps-the-earlier-out.md), on real processes. It is a regression of that fix's second part.
**Cause.** At the repeat, `crates/agent/src/rollout/fallback.rs` forgot that the earlier rollout was staged, while that was still on hold. So `note_eviction` found nothing to give up.
**Fix.** That of [L8m](L8m-repeat-seen-half-recorded.md). Nothing is forgotten until the earlier rollout is due, so `evict` finds the blame, and clears it.
**Test.** `crates/cli/tests/cluster/registry/fallback.rs::an_operators_eviction_stands_after_a_repeat_of_the_spoilt_version`, which fails without the fix.
**Cost.** None.
**Review,** by a separate review. On real agents an `evict` stood after a repeat and a cancel in 4 of 4 runs, with etcd, with a directory and for the disk tier, and also when it came before the replacement or without a repeat. By reading, the rewritten test is as strict: it no longer waits out a timeout, but requires `status` to say "evicted since".
