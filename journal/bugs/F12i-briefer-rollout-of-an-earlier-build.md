# F12i. After a restore, a replaced rollout overwrites a briefer one of 55530738
Status: open

**Found by** a separate test of the fix of F12g, by a model.

**How it showed.** etcd lost a rollout, and an agent of 55530738 started another in its place with `--lifetime 1h`. An upgraded agent then returned, and put the first one back.

**Cause.** 55530738 dates only a rollout's end, so the one that ends later is taken for the later.

**Tried.** Only [F12g's fix](F12g-old-rollout-beats-an-earlier-builds.md). The time for which the lease was granted would give the start, but that was not built.

**Test.** `test_a_lost_rollout_does_not_replace_a_briefer_one_of_55530738` in `python/tests/test_restores.py`, which is expected to fail.
It writes that build's keys itself. The real build showed the same.
