# P26. A rollout outranks waiting servers in the schedule
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** Of 48 agents, 8 servers loaded in 3.2 s alone, and in 10.0 s while the other 40 prefetched another version. Promise 38 says that a prefetch yields to readers. It does on one node, but not at storage.

**Cause.** `Demand::servers` counts every node that is loading, and the [schedule](../schedule.md) gives most readers to the version that has the most. A planner is not told which of its nodes only prefetch.

**Attempts.** None was built. A fix needs that count in the members' reports, and a rule that still lets a rollout end on a fleet that is never idle.

**Test.** `python/tests/sources/test_rollout_share.py` is expected to fail with twelve targets, in one of four rounds at least. While three servers waited for their 72 chunks, the rollout read 169 to 214 in nine runs. With one target it read 26 to 33.

## Fixed

Members report whether a reader waits. While servers wait for storage, rollouts have a tenth of the readers and of [the cap](../one-bucket.md). The test passes.
At first each rollout kept a reader, so two took half of four, and that test failed in 3 of 5 runs. They now take turns at the tenth: `several_rollouts_take_turns_at_that_tenth`.
With two rollouts it still failed in 1 of 6 runs, at 28 to 75 chunks against the servers' 72. A reader that has lost its permit seems to go on with its grant for 2 s, which is half of that test's load.
Its rounds were meant to be alike, and a separate reading had asked that each cancel its rollout. They now do. That lag is not traced.

**Later.** The test now has a case with two rollouts. They read 26 to 34 chunks against the servers' 72, where one reader of four would read 24. Reads that are in flight when a permit goes are enough to explain the rest.
One cause of a longer lag was found by reading, and is mended: a version whose last chunks had all been granted [kept its readers](../slots.md) after its turn. That case passes without the change too, in most runs.
