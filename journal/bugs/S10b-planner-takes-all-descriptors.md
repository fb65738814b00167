# S10b. A hostile planner of a few loading versions took all of an agent's descriptors
Status: fixed

**How it showed.** It sent routes of 1,024 silent addresses for three versions. An agent with 2,048 descriptors ran out.
**Cause.** Each loading version had an allowance of its own for calls, of half the descriptors.
**Fix.** They share one, of three eighths.
**Test.** `crates/cli/tests/cluster/greedy_peer/costly.rs::routes_for_versions_that_are_loading_leave_descriptors_for_others`, which
fails without the fix.
**Cost.** While such an attack lasts, other loads may be unable to call their peers, and then read storage.
