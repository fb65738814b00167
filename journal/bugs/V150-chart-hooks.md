# V150. Only an install makes the Secret, and an uninstall unpins another release's nodes
Status: fixed

**Found by** two separate tests of 0.4.0.

**How it showed.** After a failed first install, the corrected `helm upgrade --install` said "deployed", and no agent could start. And with `models`, `helm uninstall` ended every declaration in the fleet, though the manual says that the desired state stays.

**Cause.** The Secret's hook ran only before an install. The uninstall's applied an empty list, so that it could evict the chart's pinned models.

**Fix.** The first runs before an upgrade too, and still leaves an existing Secret alone. The second no longer applies anything.

**Test.** `test_an_upgrade_makes_a_secret_that_is_missing` and `test_uninstalling_leaves_the_declared_pins_of_another_release`.

**Cost.** Models that the chart has pinned stay in memory after an uninstall, as other pins do, unless `models: []` comes first.
