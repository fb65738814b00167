# C8. A daemon lives on in a dead gate
Status: fixed

**Found by.** A separate test of one node's leases, by a model.

**How it showed.** With the agent down too, its files looked absent.

**Cause.** Its keeper watches only the lease.

**Fix.** `run` hands its keeper the check that it made itself (`client/src/check.rs`). A daemon that is inside a dead gate gets SIGKILL. A `run` of 0.2.0 gets no gate.

**Test.** `a_daemon_in_a_dead_gate_is_ended_while_there_is_no_agent`.

**Cost.** None.
