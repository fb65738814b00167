# T6b. Fleet commands miss a live agent of which etcd has no record
Status: fixed

In 0.3.0 a command fails for [every agent that was lately in the fleet](../who-must-answer.md), a stopped one too. What is called still open below cannot be closed, and is now a stated limit:
an agent that has never joined, or has been away for ten minutes, or of which etcd has lost every trace, is not known to be of the fleet.

**How it showed.** An agent started with a wrong `--etcd`, and loaded a version. `evict --fleet` exited with 0. The same goes for one that
cannot register and was struck off after 10 minutes of silence, or was lost over 30 s ago with an emptied or restored etcd.
**Cause.** Nothing that the asked agent can see differs from a fleet without that agent.
**Fix.** An agent that cannot reach etcd asks up to three of the peers that it remembers, every 5 to 10 s, to put it on the roster (`fleet/enrol.rs`).
A peer calls it back first. That covers one that was struck off, or lost with etcd's data.
**Still open** for its first 10 s, and for an agent that remembers no peer who can help, as one that has never reached etcd, or whose peers are `--insecure` ([T6d](T6d-anyone-could-enrol.md)). No fix is possible for that one without a list of machines from the
operator: it knows no address, nobody knows its own, and agents cannot write to the store. `--nodes` is such a list, and fails for a name that is absent. Refusing to load would break promise 4.
The agent itself logs, fails `doctor`, and has `registry_connected` at 0.
**Test.** In `crates/cli/tests/cluster/registry/lost_members/unregistered.rs`, `an_agent_that_was_struck_off_and_comes_back_without_etcd_is_commanded_again` fails without the fix.
A test that asked `--fleet` to miss an agent that had never reached etcd is retired. `an_agent_that_has_never_reached_etcd_fails_a_command_that_names_it` asks only that of `--nodes`.
**Cost.** Protocol: the question `Enrol`, last in its list, which a build that lacks it answers with nothing, as a refusal. While etcd is down, each agent makes three short calls
in 5 to 10 s. An agent that has the secret can add five names a second to the roster through each peer, which count while they answer.

**Review.** The argument for an agent that has never registered holds: no message ever passes between it and the others. The fix for the rest came later.
Another person had an agent enrolled under a new name and address, and killed it: the next command exited with 0, and struck it off. An agent with no secret gave T6d. The test fails with the fix undone.
A real build of protocol 8 without `Enrol` went on loading and commanding beside an agent that had lost etcd, and logged nothing of it, so it needs no new number ([S17a](S17a-two-protocols-called-6.md)).
Ten agents that had lost etcd cost it 69 proposals a minute, and no revision. That would be 140 a second for half of 2,400.
Only read: a holder of the secret can enrol names until listings time out, and they must then be deleted by hand. An agent's own login to etcd allows that anyway.
