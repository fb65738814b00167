# D13. A version was spread while the gate was down
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** It then failed even on an idle node.

**Cause.** Whether a gate could be had was decided once, from the flags.

**Fix.** While the service does not answer, a version that could fit one tier waits for that.

**Test.** `crates/cli/tests/cluster/local/gate_service.rs::a_version_that_fits_one_tier_waits_for_that_while_the_service_is_down`.

**Cost.** A copy that was spread earlier still needs the service.
