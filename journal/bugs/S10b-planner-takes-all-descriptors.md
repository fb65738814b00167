# S10b. A hostile planner of a few loading versions took all of an agent's descriptors
Status: fixed

**How it showed.** It sent routes of 1,024 silent addresses for three versions. An agent with 2,048 descriptors ran out.
**Cause.** Each loading version had an allowance of its own for calls, of half the descriptors.
**Fix.** They share one, of three eighths.
**Test.** `crates/cli/tests/cluster/greedy_peer/costly.rs::routes_for_versions_that_are_loading_leave_descriptors_for_others`, which
fails without the fix.
**Cost.** While such an attack lasts, other loads may be unable to call their peers, and then read storage.
Honest loads share it too: a planner calls each member of its domain, for each version. The systemd unit's 65,536 descriptors allow 24,576 calls.
**Review.** 30 honest agents at one address loaded 4 versions at once. With 1,024 or 256 descriptors each, all 120 loads were right, with no warning. With 128, descriptors ran out, as they did at fe1f93d: 3 loads failed against 1, and chunks were read again. A planner of thousands was not run.
