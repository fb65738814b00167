# F126. A trial on one node spoils the later upgrade
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** Rollouts that 0.3.0 had since cancelled came back, and those that it had started were lost.

**Cause.** An earlier release's rollouts were read only for the very first record.

**Fix.** Each agent that is new to the record looks again, for as long as that has had no command. Where there is no log, a rollout that is no longer there has ended.

**Test.** `a_trial_on_one_node_does_not_spoil_the_later_upgrade`.

**Cost.** Two more reads for each agent of a new fleet that is not large.

**Left.** A trial that gives a command still fixes the rollouts as they were. And without a log, a cancellation that leaves no rollout at all cannot be told from a registry that was emptied.
