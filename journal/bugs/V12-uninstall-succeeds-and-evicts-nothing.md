# V12. `helm uninstall` succeeds, and evicts nothing
Status: fixed

**Found by** a separate test of the chart on a Kubernetes node, by a model.

**How it showed.** With the agent down on the hook's node, every node kept its idle versions.

**Cause.** `evict-all.sh` ignored every failure.

**Fix.** It fails after any failure but a version that is in use, so its Job is tried again and Helm reports it.

**Test.** `test_uninstalling_succeeds_only_if_every_node_has_evicted_what_is_idle` in `python/tests/test_chart_hooks.py`.

**Cost.** With an agent that stays down, uninstalling needs `--no-hooks`.
