# T10. An etcd member with a hung disk hid rollouts from its agents, which said that they were connected
Status: fixed

**How it showed.** `prefetch` stayed at "7 of 12 nodes" with no reason given, and `registry_connected` was 1.
**Cause.** Answered renewals were taken as proof that the member worked. It passes those on to the leader.
**Fix.** Every 9 s an agent makes an empty linearizable read, and moves to another member if that takes 8 s. Requests pass over such a
member at once, and remember to. `doctor` fails if the agent is not following etcd.
**Test.** `crates/cli/tests/cluster/registry/lost_members.rs::an_etcd_member_that_renews_leases_but_answers_nothing_else_is_left`, which
fails without the fix.
**Cost.** One empty read for each agent every 9 s: 270 a second for 2,400 agents, beside 800 renewals.
