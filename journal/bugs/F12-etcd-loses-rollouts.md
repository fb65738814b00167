# F12. An emptied etcd loses a rollout, and a restored one revives a cancelled one
Status: fixed

**Found by** a separate test of the known limits, by a model.

**How it showed.** A new node staged nothing, or a withdrawn version came back, though a running agent knew better.

**Cause.** Agents followed whatever etcd held.

**Fix.** Each change is counted. An agent follows no list that is older than its own, and puts its own back. See [the design](../what-etcd-loses.md).

**Test.** `what_one_agent_knew_outlasts_a_power_cut_after_which_etcd_is_empty_or_old`, and the property test in `wishes/tests.rs`.

**Cost.** One more watch for each agent, and a synced file on each node at each change.
