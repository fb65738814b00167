# W12b. Before Linux 5.9, `tie-keeper` kept the locks and pipes that the agent had inherited
Status: fixed

**How it showed.** The agent ran under `flock`, and `close_range` was made to fail. The keeper had the lock's file and a pipe open, so the next
agent could not have started while a reader lived.
**Cause.** It closed them with `close_range`, and ignored a failure. It is otherwise at work from Linux 5.3.
**Fix.** It closes what `/proc/self/fd` lists.
**Test.** `crates/cli/tests/cluster/local/leases.rs::a_keeper_holds_nothing_of_the_agents_and_ends_with_its_last_reader`, now with that call
refused, which fails without the fix.
**Cost.** None.

**Review.** Found and fixed in review. A second review gave the agent 3,000 descriptors, one of them above its limit, and refused `close_range`. The keeper had only its three. It needs `/proc`, and ends at once without it.
