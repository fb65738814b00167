# L9b. A rollout outlives `--lifetime` if etcd restarts, and all who counted its time do too
Status: fixed

**Closed** by [the redesign of rollouts](../rollouts.md). Not mended, but made the stated meaning: `--lifetime` is "at least", and nobody counts beside etcd. The rest of this file is from before that.

**How it showed.** After a restart of etcd, the rollout's lease had its whole lifetime left.
**Cause.** etcd 3.4 starts every lease afresh when it restarts or elects a leader. Only the starting agent kept the true time, in memory.
**Fix.** The record has a deadline by the starting machine's time since boot, and the next agent there takes up the count. Each member of a council
also asks etcd, within 5 s, what the lease has left, and ends the rollout then. It counts by the raw oscillator, which no time service bends.
A councillor also moves the rollout to a lease of what is left, about twenty times in its life. So a power cut adds only its own length, and up to a tenth of the lifetime or 25 s.
**Still open** by that much, if the starter's machine has rebooted or has no agent, and no agent that asked before etcd's restart is left: as a rule, a power cut.
If etcd runs on and they are all gone, it can still gain 2 s for each shortening after a councillor's pause ([L9e](L9e-paused-councillor-lengthens-a-lease.md)). The test shows only the power cut.
No fix is possible for that. All that is left is what was on disk, which is the same after a cut of a minute and of a week. Only the time of day
tells them apart, and trusting that was L9. A rollout that lives too long is the lesser harm: `status` shows it, and `--cancel` ends it.
**Test.** In `crates/cli/tests/cluster/registry/rollouts.rs`, `a_restarted_agent_ends_its_rollout_on_time_whatever_its_lease_has_left`,
`the_council_ends_a_rollout_on_time_when_its_starter_is_gone` and
`the_time_that_a_rollout_has_had_still_counts_when_etcd_restarts_and_every_agent_is_gone`, each of which fails without its part of the fix.
`a_rollout_gains_no_time_when_etcd_restarts_and_every_agent_is_gone` is expected to fail.
**Cost.** About 120 more bytes in a rollout's record, which earlier builds pass over. Two requests to etcd for each rollout from each councillor.
A councillor ends it up to 1 s and a thousandth late. Shortening takes some forty more requests from each, and every agent is sent the record again each time.

**Review.** Other clocks under the starter's boot id gave L9d. The council's count came after that.
With the starter killed and etcd restarted after 30 s, a rollout of 40 s then lived 40.7 s, and 73 s without that count.
A second review found a narrower way into what is open. In a fleet of one domain the council is one agent. That was the starter, and was killed, and etcd
restarted before its successor had its chair: a rollout of 20 s lived 38 s. None ended early. The council's test is as strict as the one that it replaced.
A third tried the shortening, with a rollout of 90 s, three councillors and no starter. It lived 90.6 s with etcd stalled for 25 s or all agents paused for 30 s, 93 s with all restarted four times,
and 103 s after a power cut. None ended early. A pause and then a restart gave [L9e](L9e-paused-councillor-lengthens-a-lease.md). The test fails with the shortening undone.
With twenty councillors, a rollout of 120 s was written 16 times, and etcd committed 34 proposals in all. No larger fleet was run.
