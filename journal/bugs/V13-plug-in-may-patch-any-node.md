# V13. Before Kubernetes 1.30, the plug-in may patch any node
Status: fixed

**Found by** a model, in a review of the documented limits.

**How it showed.** For 1.29 the chart renders the role without the policy that narrows it. It was not run on such a cluster.

**Cause.** A role cannot name the pod's own node or a field, and `ValidatingAdmissionPolicy` is stable only from 1.30.

**Fix.** The role has rights on nodes only where the chart also renders the policy. Refusing those releases would have taken their volumes too.

**Test.** `test_the_plugin_cannot_patch_other_nodes_before_kubernetes_1_30` in `python/tests/test_chart_hooks.py`.

**Cost.** On 1.28 and 1.29, nodes get no labels, so a pod cannot prefer a node that has its model. No narrower right exists there.
