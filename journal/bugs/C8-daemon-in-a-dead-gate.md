# C8. A daemon lives on in a dead gate
Status: open

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** With the agent down too, its files looked absent.

**Cause.** Its keeper watches only the lease.

**Fix.** None was built for daemons. A `run` of 0.2.0 no longer gets a gate.

**Test.** `a_daemon_in_a_dead_gate_is_ended_while_there_is_no_agent`, which is expected to fail.

**Cost.** None.
