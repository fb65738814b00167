# T6g. `prefetch` waits until its rollout expires for a registered target that refuses it
Status: fixed

**Closed** by [the redesign of rollouts](../rollouts.md). Any target that has not answered for a minute counts as away, registered or not. The rest of this file is from before that.

**How it showed.** One of two agents had another secret. `prefetch --lifetime 100s` said "no answer from b" for 100 s, and exited with 1, though b had staged the version (3 of 3 runs). The default lifetime is a day.
**Found by.** A separate review of rollouts, on real processes.
**Cause.** `prefetch/attendance.rs` counts a silent target as away only once its registration has run out. By reading, the same holds for any registered target that the asked agent cannot reach.
**Fix.** None was tried. One that refuses could count as away. Give `--timeout`; `status` says who refuses, and why.
**Test.** `a_registered_target_that_keeps_refusing_is_not_waited_for`, in `crates/cli/src/commands/prefetch/attendance.rs`, is expected to fail.
**Cost.** None.
