# V9. A gate's pod that is draining takes a new load, and ends its server
Status: open

**Found by** a separate test of the chart on a Kubernetes node, by a model.

**How it showed.** A Job that arrived just after the gate's pod was deleted was killed, for 2 pods in 5 deletions.

**Cause.** `drain-gates.sh` looks, pauses for 2 s and ends, while `chainload gate` still takes orders.

**Fix.** None. The gate must refuse new orders before it waits. A second look would only narrow the gap.

**Test.** `test_a_draining_gate_leaves_no_load_behind` in `python/tests/test_chart_hooks.py`, which is expected to fail.

**Cost.** None.
