# S8. A ragged census took gigabytes
Status: fixed

**How it showed.** 100 idle followers, and one that lost every other chunk of a made-up version, made the planner take 850 MB.
**Found by** the first reviews, of fe1f93d.
**Cause.** The set was copied and encoded for each follower, and the queue of unsent messages was bounded by their number and not
their size.
**Fix.** Members, who ignore the set, are sent an empty one, and domains share one copy until it is encoded. Unsent bytes count
against the peer's address, up to 32 MiB, and a connection that is sent more is closed. A domain merges the censuses that it has
yet to answer, where it used to keep each.
**Test.** `crates/cli/tests/cluster/greedy_peer/costly.rs::a_ragged_census_of_many_followers_takes_little_memory`, which fails
without the fix. The first reproduction speaks protocol 4; it says "fixed" once its greeting is that of 6.
**Cost.** None for an honest peer, whose messages are far smaller.
**Review.** The mended reproduction sent a report that no longer decoded, so its "fixed" meant nothing. Mended again, it takes 57
MB. Ragged sets of a real version are S8a.
The test failed if the agent stalled for 1.4 s, since a planner then rightly hangs up on everybody, and an earlier stall let it pass with no followers. It now counts only a trial that one
planner saw through, as do those of `kept.rs`. The relay's flood tests had the same flaw, and no longer join a planner. All pass with the agent or the test stopped for 2 to 7 s.
