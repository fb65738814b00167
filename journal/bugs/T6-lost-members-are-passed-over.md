# T6. A full etcd dropped whole racks, and `evict --fleet` exited with 0 after any loss of members that spared the asker
Status: fixed

**How it showed.** With the NOSPACE alarm raised, a rack lost a member every 10 s. `evict --fleet` then reached one node of eight, and
`doctor` said "ok".
**Found by** the first reviews, of fe1f93d.
**Cause.** A refused seat or chair ended the session, and renewals began only after a write. And the fleet was whoever held a 10 s lease.
**Fix.** A refused office is logged and tried again later, and a session can resume with reads alone. The alarm is a doubt for every fleet
command, and fails `doctor`. Each agent is also on a roster until it is found gone, with a mark under a 10 minute lease. A lapsed agent is
still called. If it is silent, it fails the command while its mark lasts, and is struck off after that.
**Test.** `crates/cli/tests/cluster/registry/lost_members/ailing_etcd.rs::a_full_etcd_drops_nobody_and_is_reported`,
`crates/cli/tests/cluster/registry/lost_members/absent.rs::a_silent_agent_fails_a_command_after_its_lease_too_but_one_that_has_left_does_not`,
which fail without the fix. So does `an_agent_that_is_restarted_and_cannot_register_is_still_commanded`, if an agent that stops leaves the
roster.
**Cost.** Commands wait 3 s for a machine that has gone (T6a). For each agent, two more keys, one more lease, and one more renewal a
minute. A listing reads three keys for each agent, not one. A machine that dies fails fleet commands for 10 minutes. An agent that cannot
reach etcd takes up to 3 s to stop, not 1. When 2,400 agents joined at once, the slowest had its first view after 1.7 s, up from 1.4 (one
run each, on a busy machine).

**Review.** A `status` during a restart gave T6a, and T6b stays open. An agent that crashes, comes back at another address and is then
stopped fails commands as a dead machine does, which errs on the safe side. The 10 minutes stay: the node is named, and the others obey. The
run of 2,400 agents that hung is probably explained: with etcd on a busy disk some first views do not come from etcd (seen twice, and not
with etcd in memory), and the `stampede` example then waited for ever for the agent that had panicked. It now exits.
