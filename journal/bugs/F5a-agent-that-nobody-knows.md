# F5a. `evict --fleet` misses an agent that nobody knows
Status: fixed

**Found by** a review of weakened tests, by a model.

**How it showed.** It exits with 0 while an agent that has never reached etcd holds the version. This is the rest of T6b. The same holds for an absent node when the registry is emptied and no agent that knew the node is back.

**Cause.** No record of that node is within reach.

**Tried.** No check can find such a node: a fleet with it and one without it send the asked agent the same messages. Nor can the agent be refused, since it must load without etcd.

**Fix.** [The promise has changed](../the-fleets-record.md). An eviction is recorded, and every node carries it out when it reaches the registry, known or not. The command says that it checked only registered nodes.

**Test.** `an_agent_that_has_never_reached_etcd_is_not_vouched_for_and_obeys_once_it_does`.
