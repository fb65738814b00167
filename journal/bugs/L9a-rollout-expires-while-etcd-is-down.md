# L9a. A rollout whose time ran out while etcd was down lived a second time
Status: fixed

[The redesign of rollouts](../rollouts.md) has since deleted the mechanism below, and the tests that were only of that.

**How it showed.** By reading, and then in the test.
**Cause.** etcd starts every lease afresh when it restarts, and the starting agent tried only once to end the rollout.
**Fix.** It tries every 5 s, until etcd has answered.
**Test.** `crates/registry/tests/registry/outages.rs::a_rollout_whose_time_ran_out_while_etcd_was_down_is_ended_once_it_is_back`, which
fails without the fix.
**Cost.** None.

**Review.** Read, and ran its test. The count was lost with the agent, which L9b now mends.
A second review kept etcd down past a rollout's 20 s: plainly, with a second crash as it returned, and with the starter killed too. The key went within 4 s of its return each time.
