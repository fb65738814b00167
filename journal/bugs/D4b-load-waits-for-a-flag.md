# D4b. A load waits for a flag that nobody can clear
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** The gate was turned off under a reader. The next version queues until its timeout.

**Cause.** Admission waits for an operator to mend a stuck removal.

A test of the operator's tools then found that with the service only down, such a load evicted the idle version, after which neither could start.

**Fix.** A copy whose flag cannot be cleared just now is needed like a pinned one, so only `evict` takes it. If the agent has neither the service
nor the capability, a load that cannot fit beside it is refused, with the remedy. That left [D4f](D4f-eviction-just-after-the-service-died.md).

**Test.** In `crates/cli/tests/cluster/local/gate_service.rs`: `a_load_that_only_an_unremovable_version_keeps_out_is_refused` and
`a_version_that_cannot_be_removed_while_the_service_is_down_is_not_evicted`.

**Cost.** A load that needs room beside an immutable copy first calls the service, for at most a second.
