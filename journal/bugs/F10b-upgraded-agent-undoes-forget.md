# F10b. An upgraded agent undoes a `forget` of 55530738
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** In a mixed fleet, a forgotten node counted again within 22 s.

**Cause.** That build writes no life, so its `forget` leaves nothing, which looked like a loss.

**Fix.** An agent that finds nothing of such a node, just after it left and with its own session unbroken, lets it go. If it finds the node, it gives it a life, which a later `forget` leaves behind.
An agent of another domain, which knows the node only from a listing, may take ten minutes to do that, and puts the node back until then.

**Test.** `a_node_that_55530738_forgets_stays_forgotten`.

**Cost.** One key stays in etcd for each such node.
