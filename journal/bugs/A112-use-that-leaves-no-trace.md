# A112. `gc` frees a version whose only user never reached its registry
Status: open

**Found by** a separate test of 0.4.0, and by reading the fixes of [A107](A107-time-unaccounted-for.md) and [A110](A110-second-fleet.md).

**How it shows.** A version is used only by another fleet, and the store is a bucket or a web server, or that fleet's agent has stopped since. Or it is used only by a node that is destroyed before it has opened its session, or whose session a restore of a backup under four minutes old has lost.

**Cause.** Agents only read the store, and no load may wait for the registry. So such a use changes nothing that `gc` can read.

**Tried.** Read locks work in a directory while the agent lives. For the rest no fix is possible: the store and the registry are the same with the use as without it, and in the second case `gc` must free the version. See [the decision](../gc-needs-and-gaps.md).

**Test.** `a_use_in_another_fleet_counts_though_its_agent_has_since_stopped`, which is expected to fail.
