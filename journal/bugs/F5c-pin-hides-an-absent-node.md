# F5c. Through an agent of 55530738, `pin --fleet` hides an absent node
Status: fixed

**Found by** a separate test of the fleet's fixes, by a model.

**How it showed.** It exited with 0, and did not name the node. It came with the change that fails commands for any absent node.

**Cause.** That agent lists such nodes apart, in a field that the command no longer read.

**Fix.** The client counts each as not answering.

**Test.** `a_node_that_an_earlier_agent_calls_away_has_not_answered`.

**Cost.** None.
