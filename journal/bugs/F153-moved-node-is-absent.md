# F153. A node that has moved to another domain is both running and absent
Status: fixed

**Found by** a separate test of 0.4.0. `evict --nodes` counted it as evicted, and as absent.

**Cause.** An old entry was matched to a registered agent by its name and domain, since two domains may each have a node of one name.

**Fix.** It is matched by its name, address and port too.

**A first try bred a loss,** which a separate test found. It left out the port, so of two agents with one name on one machine, the one that was cut off from etcd was forgotten, and `gc --grace 5s` freed its leased version. The test now has that case.

**Test.** `directory::a_node_that_returns_in_another_domain_is_not_absent`.

**Cost.** A node that changes both its domain and its address is also named as absent.
