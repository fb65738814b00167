# V9. A gate's pod that is draining takes a new load, and ends its server
Status: fixed

**Found by** a separate test of the chart on a Kubernetes node, by a model.

**How it showed.** A Job that arrived just after the gate's pod was deleted was killed, for 2 pods in 5 deletions.

**Cause.** `drain-gates.sh` looks, pauses for 2 s and ends, while `chainload gate` still takes orders.

**Fix.** The service mounts each gate under a shared lock on a file beside its socket, and the hook first locks and deletes that file
(`crates/gate/src/intake.rs`). A second look would only have narrowed the gap.
A test of this fix found that the agent then still spread versions, which no gate would show. So the service now tells the agent that it drains
(`a_version_that_fits_one_tier_waits_for_that_while_the_service_drains`).

**Test.** `test_a_draining_gate_leaves_no_load_behind` in `python/tests/test_chart_hooks.py`.

**Cost.** While that pod drains, a load of another version waits until it is whole.
