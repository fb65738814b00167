# N14. An agent behind a proxy on its own host called nobody
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** A rack of six read six copies.

**Cause.** Calls left from the listening address, even from loopback to another host.

**Fix.** The kernel chooses the source of such a call. The rack reads one copy.

**Test.** `a_call_to_another_host_does_not_leave_from_loopback`.

**Cost.** None measured.
