# L8q. An earlier rollout that cannot be fetched keeps a later one from its room
Status: fixed

**Closed** by [the redesign of rollouts](../rollouts.md). The plan drops an earlier rollout that does not fit, and where a lease is what makes the room short, the later prefetch preempts it. The rest of this file is from before that.

**How it showed.** Memory held one version, and two rollouts with different targets were live. Storage answered 503 for the earlier one's files, which no peer held. On a node that joined, that one took the room, and the later one still waited after 75 s (12 of 12 runs).
It came within 15 s once the earlier one was cancelled, or storage mended. A `run` of the later version succeeds, but the earlier one evicts it again afterwards.
**Found by.** A separate review of [L8o](L8o-earlier-rollout-evicts-a-later-one.md), on real processes.
**Cause.** In `load_in_turns` (`crates/agent/src/rollout/mod.rs`), a stalled rollout gives way only if it is a replacement that was found spoilt, or if 128 are being staged. `precedence.rs` sees only later ones that have a whole copy.
**Fix.** None was tried. It could pass its turn on after 30 s without bytes, if a later one is queued.
**Test.** `an_earlier_rollout_that_cannot_be_fetched_leaves_its_room_to_a_later_one`, in `crates/cli/tests/cluster/registry/precedence.rs`, is expected to fail. It stops as soon as `status` says that the later one waits, so a fix that takes 30 s must make it wait longer.
**Cost.** None.
