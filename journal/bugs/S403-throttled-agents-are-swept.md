# S403. Living agents were swept out while the API server throttled a cold start
Status: fixed

**Found by** a model, on real processes.

**How it showed.** 1,000 agents started against a server with two cores. In three runs of five, 3, 7 and 21 of them were swept out, and registered again. No load failed.
[S402](S402-late-api-keeps-the-dead.md)'s quicker sweeps may have brought it on: the build before was not run.

**Cause,** by reading. The sweeper allowed heartbeats the delay that it met itself, and a few quick answers ended that, though others were still being turned away. And a member whose first heartbeat had yet to get through was given only 10 s.

**Fix.** The allowance lasts for 48 s after a 429, and such a member has the 25 s that a first heartbeat promises. Nobody was swept out in five runs.

**Test.** `quick_answers_after_a_429_do_not_end_the_allowance_for_others`, and `crates/registry/tests/registry/late.rs::a_member_whose_first_heartbeat_has_yet_to_come_is_given_as_long_as_that_would_promise`.

**Cost.** The dead stay 16 s longer while the server is throttling.
