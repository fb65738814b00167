# V14. A version's second name gets no label on its node
Status: fixed

**Found by** a separate test of the chart on a Kubernetes node, by a model.

**How it showed.** One checkpoint was published under two names, and pods mounted both. The node had a `model.` label for one.

**Cause.** Labels come from the agent's list, which has one name for each digest.

**Fix.** The list gives a version's other names in `also`, and each gets a label. The agent keeps up to 16 names.

**Test.** `test_the_list_that_a_nodes_labels_come_from_has_each_name_of_a_version` in `python/tests/test_chart_hooks.py`, and `each_name_of_a_version_has_a_label`.

**Cost.** None.
