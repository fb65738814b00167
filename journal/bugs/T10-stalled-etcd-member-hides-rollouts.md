# T10. An etcd member with a hung disk hid rollouts from its agents, which said that they were connected
Status: fixed

**How it showed.** `prefetch` stayed at "7 of 12 nodes" with no reason given, and `registry_connected` was 1.
**Found by** the first reviews, of fe1f93d.
**Cause.** Answered renewals were taken as proof that the member worked. It passes those on to the leader.
**Fix.** Every 9 s an agent makes an empty linearizable read. If that takes 8 s, it logs so, `registry_connected` is 0, `doctor` fails, and
it moves to a member that answers. If none does it stays and renews its lease, so an overloaded etcd gets no more work. Requests pass over
a silent member at once, and remember to.
**Test.** `crates/cli/tests/cluster/registry/lost_members/ailing_etcd.rs::an_etcd_member_that_renews_leases_but_answers_nothing_else_is_left_for_a_better_one`, which
fails without the fix.
**Cost.** One empty read for each agent every 9 s: 270 a second for 2,400 agents, beside 800 renewals.
In one run of 2,400 idle agents on a busy machine, etcd used 0.38 of a core, up from 0.19.

**Review.** The first reproduction holds, and the test passes on two busy cores; otherwise only read.
A second review froze one of three members, seven times, and all 24 starts and cancellations went through.
