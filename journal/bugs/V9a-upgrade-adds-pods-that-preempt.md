# V9a. An upgrade that adds the gate's and the plug-in's pods preempts a server
Status: fixed

**Found by** a separate test of the chart on a Kubernetes node, by a model.

**How it showed.** On a full node a server was preempted, without `resources.mayPreempt`.

**Cause.** `_upgrade.tpl` compared only the agent's own request.

**Fix.** It counts the new pods too, against what each node has free.

**Test.** `test_an_upgrade_needs_just_its_room` in `python/tests/test_chart_room.py`.

**Cost.** Such an upgrade lists the cluster's pods.
