# D4b. A load waits for a flag that nobody can clear
Status: open

**Found by** a separate test of one node, by a model.

**How it showed.** The gate was turned off under a reader. The next version queues until its timeout.

**Cause.** Admission waits for an operator to mend a stuck removal.

**Fix.** None yet.

**Test.** `crates/cli/tests/cluster/local/gate_service.rs::a_load_that_only_an_unremovable_version_keeps_out_is_refused`, expected to fail.

**Cost.** None.
