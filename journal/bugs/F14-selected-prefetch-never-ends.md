# F14. `prefetch --select` never ends
Status: fixed

**Found by** a separate test of the fleet's tools, by a model.

**How it showed.** After etcd was emptied, a dead node's labels were unknown, and the command waited for ever.

**Cause.** It waited out every doubt.

**Fix.** For this one it waits only for the known targets, and then fails and names the node.

**Test.** `a_node_whose_labels_are_unknown_is_neither_commanded_nor_passed_over`.

**Cost.** None.
