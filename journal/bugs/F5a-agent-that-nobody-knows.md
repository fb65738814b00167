# F5a. `evict --fleet` misses an agent that nobody knows
Status: open

**Found by** a review of weakened tests, by a model.

**How it showed.** It exits with 0 while an agent that has never reached etcd holds the version. This is the rest of T6b. By reading, the same holds for an absent node when a registry directory is deleted, or when etcd is emptied and no agent that knew the node is back.

**Cause.** No record of that node is within reach.

**Fix.** None is possible for an agent from which no message has ever come. `--nodes` fails for a name that is absent. A directory could be repaired as etcd is, which was not tried.

**Test.** `evict_does_not_pass_over_an_agent_that_has_never_reached_etcd`, expected to fail.

**Cost.** None.
