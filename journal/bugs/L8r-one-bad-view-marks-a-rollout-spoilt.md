# L8r. One target's bad view of storage marks a sound rollout spoilt
Status: fixed

**Closed** by [the redesign of rollouts](../rollouts.md). A failure is only its own node's, and is written nowhere. The rest of this file is from before that.

**How it showed.** Storage gave one target 403, and the node that could have helped was out of reach ([P9d](P9d-helper-out-of-the-planners-reach.md)). `prefetch` exited with 65, the target staged the replaced version again, and that rollout outlived a cancel of the new one (4 of 4 runs).
A healthy second target, whose storage hung for a minute, gave the new version up after 30 s, and did not try again (3 of 3).
**Found by.** A separate review of rollouts, on real processes.
**Cause.** `shows_spoilt` in `crates/agent/src/rollout/mod.rs` takes any load that fails for a bad source as a finding about the version. `stall_of_suspect` in `fallback.rs` then holds every other target to 30 s.
**Fix.** None was tried. `status` lists both rollouts, and the earlier one ends once any target has staged the new one.
**Test.** `one_targets_bad_view_of_a_sound_version_does_not_bring_the_earlier_one_back`, in `crates/cli/tests/cluster/registry/fallback.rs`, is expected to fail. It uses a stale mirror for the 403. The second target's 30 s have no test here.
**Cost.** None.
