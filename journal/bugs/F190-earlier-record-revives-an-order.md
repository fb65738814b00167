# F190. A node that is shown an earlier record later obeys a pin that it had refused
Status: fixed

**Found by** the simulation of nodes, once it showed them old and empty records again. A fleet `pin` that a node had answered with "not cached" pinned a later load there.

**Cause.** A node drops its marks for versions that it lacks and that the record does not name. It did so for an earlier record too.

**Fix.** It drops none while the record is behind the latest order that it has reviewed.

**Test.** `wanted::simulation::a_node_that_returns_ends_as_if_it_had_been_present`, which failed with seed 2.

**Cost.** After a restore, spent marks stay until the next order.
