# F12i. After a restore, a replaced rollout overwrites a briefer one of 55530738
Status: fixed

**Found by** a separate test of the fix of F12g, by a model.

**How it showed.** etcd lost a rollout, and an agent of 55530738 started another in its place with `--lifetime 1h`. An upgraded agent then returned, and put the first one back.

**Cause.** 55530738 dates only a rollout's end, so the one that ends later is taken for the later.

**Fix.** The start is the end less the time for which the lease was granted, which etcd tells (`etcd/dating.rs`). That replaces [F12g's guess](F12g-old-rollout-beats-an-earlier-builds.md).
Such a rollout also enters the log with that date. Before, one from an old backup seemed to have been started when it was logged.

**Test.** `test_a_lost_rollout_does_not_replace_a_briefer_one_of_55530738` in `python/tests/test_restores.py`, which writes that build's keys itself,
and `an_earlier_builds_start_that_never_met_ours_...` in `etcd/wishes/tests.rs`.

**Cost.** One request for each rollout of an earlier build, until it is logged.
