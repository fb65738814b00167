# L8m. A repeat of a spoilt version can still leave a node with neither version
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** With `--registry-dir`, a spoilt version had evicted the earlier one on a node, was started again, and was then cancelled. The earlier rollout was in force,
but that node never staged it again, and `status` said "evicted since". 3 of 3 runs with the starting agent's syncs delayed by 0.7 s, and probably 1 of about 14 without. With etcd, 0 of 3.
**Found by.** A separate review of [L8k](L8k-spoilt-version-keeps-the-earlier-out.md), on real processes.
**Cause.** The directory's `start_together` adds the repeat, syncs, and only then removes the first rollout. A target that looks in between begins the repeat while the first still runs.
`crates/agent/src/rollout/fallback.rs` then took the eviction for another's doing, and gave the earlier version up.
**Fix.** One rule, in `fallback.rs`. A replacement that begins takes the blame if a copy that it replaces goes, and a repeat shares it. `evict` clears the blame.
The earlier rollout is staged again only when it is due, and a replacement that is to blame has ended unstaged. So it does not matter how repeats overlap.
**Test.** `crates/cli/tests/cluster/registry/fallback.rs::an_evicted_version_is_staged_again_although_a_repeat_was_seen_half_recorded`, which fails without the fix.
**Cost.** None.
**Review,** by a separate review. On real agents the earlier version came back in 3 of 3 runs of a repeat with `--registry-dir` and slow syncs, and after a cancel, an expiry, three repeats, a third spoilt version and a pause. It stayed away when a sound replacement was cancelled or expired. By reading, the rewritten test is as strict as before.
