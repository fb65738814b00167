# F153. A node that has moved to another domain is both running and absent
Status: fixed

**Found by** a separate test of 0.4.0. `evict --nodes` counted it as evicted, and as absent.

**Cause.** An old entry was matched to a registered agent by its name and domain, since two domains may each have a node of one name.

**Fix.** It is matched by its name and IP address too.

**Test.** `directory::a_node_that_returns_in_another_domain_is_not_absent`.

**Cost.** None.
