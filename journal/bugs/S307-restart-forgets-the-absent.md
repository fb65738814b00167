# S307. Agents that restarted while the registry was emptied stopped naming an absent node
Status: fixed

**How it showed.** A node crashed, and the others crashed while etcd was emptied. 45 s later, `evict --fleet` no longer named the first, against promise 202.
**Found by.** A model, with the checker.
**Cause.** Departures were counted only from views of the present life, and a loss only if the agent had itself been dropped.
**Fix.** The remembered view is the first that departures are counted from. A record that says it was lately emptied counts as a loss, for ten minutes.
**Test.** `crates/registry/tests/registry/directory.rs::an_agent_that_was_down_while_the_registry_was_emptied_still_names_those_whom_it_knew`.
**Cost.** After such a loss, peers that left while the agent was down for longer than ten minutes are named too.
