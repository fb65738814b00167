# S401. In a half-upgraded fleet, racks read a copy each
Status: open

**Found by** a model, on real processes.

**How it shows.** Each rack whose oldest agent is of the other release reads a copy of its own. Promise 5 holds, and promise 15 does not.

**Cause.** Other domains know a rack only by its oldest member, and that one cannot talk to them. An upgraded agent has restarted, so it is never the oldest. This is [P6g](P6g-senior-behind-a-frozen-proxy.md)'s open case, with another trigger.

**Not built.** A seat for each protocol would cure it. But agents of 0.4.0 read the same seats, and Kubernetes and a directory derive them from the members' order, so that needs a second set of keys in all three registries.

**Test.** `testing/sim/tests/sim/unanswered.rs::racks_whose_seniors_talk_to_nobody_read_one_copy_between_them` is expected to fail. It stands for the other release by a cut.
