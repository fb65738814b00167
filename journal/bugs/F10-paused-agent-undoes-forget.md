# F10. One paused agent undoes `forget`
Status: fixed

**Found by** a separate test of the fleet's tools, by a model.

**How it showed.** A node was forgotten while its mate was paused. The mate put it back.

**Cause.** `forget` left no trace, so it looked like a loss.

**Fix.** It leaves the node's last life in etcd for 30 days. See [the design](../what-etcd-loses.md).

**Test.** `an_agent_that_was_paused_meanwhile_does_not_bring_a_forgotten_node_back`.

**Cost.** One key for each forgotten node, for that time.
