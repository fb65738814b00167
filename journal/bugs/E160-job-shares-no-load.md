# E160. A job's nodes each read a whole copy
Status: fixed

**How it showed.** Found by a separate test of 0.4.0. On a home without `flock` they first waited 30 s. With no default route and a host name that gives loopback, each listened on Docker's bridge.

**Cause.** The registry's directory could make no entry without a lock. The choice of an address did not use the agent's list of interfaces that lead nowhere.

**Fix.** An entry that cannot be locked lives by its renewals, as another machine's does. The address is chosen among those that lead out.

**Test.** `python/tests/sources/test_own_agents.py`: `test_a_job_shares_its_load_where_the_home_has_no_locks` and `test_a_job_with_no_default_route_does_not_listen_on_a_containers_bridge`.

**Cost.** Without locks, a killed agent stays listed for 15 s on its own machine too.
