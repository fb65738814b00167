# H34. The chart could not start on IPv6 nodes
Status: fixed

**How it showed.** The agent refused `--listen=2001:db8::1:7400`.

**Found by** the first reviews, of fe1f93d.

**Cause.** The template joined the node's address and the port with no brackets.

**Fix.** The init container, which has a shell, writes `listen` and `metrics-listen` into the agent's config file.

**Test.** `python/tests/test_chart.py::test_the_agent_accepts_the_addresses_of_an_ipv6_node`, which fails without the fix.

**Cost.** None.

**Review.** Two real agents started from what the init script writes for two IPv6 addresses. They met through etcd, `/readyz` answered, and one loaded from the other with
storage gone. The changed chart test is as strict: it now runs the real init script, and makes the same checks.
