# V13. Before Kubernetes 1.30, the plug-in may patch any node
Status: open

**Found by** a model, in a review of the documented limits.

**How it showed.** For 1.29 the chart renders the role without the policy that narrows it. It was not run on such a cluster.

**Cause.** A role cannot name the pod's own node or a field, and `ValidatingAdmissionPolicy` is stable only from 1.30.

**Fix.** None. To refuse those releases, or to withhold the right, would take volumes or labels from clusters that have them.

**Test.** `test_the_plugin_cannot_patch_other_nodes_before_kubernetes_1_30` in `python/tests/test_chart_hooks.py`, which is expected to fail.

**Cost.** None.
