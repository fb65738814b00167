# F5a. `evict --fleet` misses an agent that nobody knows
Status: open

**Found by** a review of weakened tests, by a model.

**How it showed.** It exits with 0 while an agent that has never reached etcd holds the version. This is the rest of T6b. The same holds for an absent node when the registry is emptied and no agent that knew the node is back.

**Cause.** No record of that node is within reach.

**Fix.** A lost directory is mended: each running agent now puts back the marks of the peers that it has seen. It does not keep them through a restart.
For the rest none is possible. A fleet with such a node and one without it send the asked agent the same messages, and `evict` must succeed in the second. `--nodes` fails for a name that is absent.
A run confirmed it: while such an agent started and loaded the version, nothing changed in etcd, in the store, or in what the asked agent remembers.
Nor can the case be refused. Promise 4 has that agent load without etcd, and agents may not write to the store.

**Test.** `an_absent_node_counts_though_the_registrys_directory_is_lost`. `evict_does_not_pass_over_an_agent_that_has_never_reached_etcd` is expected to fail.

**Cost.** In a directory, one small read at each poll for each absent peer.
