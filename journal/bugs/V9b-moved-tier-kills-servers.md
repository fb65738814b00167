# V9b. An upgrade of `tiers.ram.hostPath` ends the servers that have volumes
Status: fixed

**Found by** a separate test of the chart on a Kubernetes node, by a model.

**How it showed.** The new plug-in killed servers whose files were untouched.

**Cause.** It sees only the new tier, and takes a folder that it cannot see for deleted.

**Fix.** `helm upgrade` refuses that change while the release has a plug-in.

**Test.** `test_a_tier_that_volumes_may_use_cannot_be_moved` in `python/tests/test_chart_room.py`.

**Cost.** To move the tier takes a new installation. Tools that only render the chart skip this check, as they do the others.
