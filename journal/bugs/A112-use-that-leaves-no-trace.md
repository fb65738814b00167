# A112. `gc` frees a version whose only user never reached its registry
Status: open

**Found by** a separate test of 0.4.0, and by reading the fixes of [A107](A107-time-unaccounted-for.md) and [A110](A110-second-fleet.md).

**How it shows.** A version is used only by another fleet, and the store is a bucket or a web server, or that fleet's agent has stopped since. Or it is used only by a node that is destroyed before it has opened its session, or whose session a restore of a backup under four minutes old has lost. With no registry, a snapshot of the node that is as young hides a use too.

**Cause.** Agents only read the store, and no load may wait for the registry. So such a use changes nothing that `gc` can read.

**Tried.** Read locks work in a directory while the agent lives. [The decision](../gc-needs-and-gaps.md) has the other options.

**Why no fix is possible for the rest.** Take two runs that differ only in that use. The agent writes nothing to the store, a lock has ended with it or never existed, and `gc`'s registry has not heard from it. So every read that `gc` can make gives the same answer in both.
In the run with no use it must free the version, and so it frees it in the other. A fix needs agents that write to the store, or loads that wait for the registry, and each breaks a promise.

**Test.** `a_use_in_another_fleet_counts_though_its_agent_has_since_stopped`, which is expected to fail.
