# F20. `storage_failing` stays at 1 for 15 minutes after storage is mended
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** After one brief fault, the alert said for 13 minutes that an idle node "cannot read storage". The manual admitted the 15 minutes.

**Cause.** Only a later load could show that storage worked again.

**Fix.** Every 30 s the agent asks again for what last failed (`origin/recheck.rs`): the manifest, or one byte of the chunk, or all of it if its bytes were wrong.
A failed lookup was left for [F20a](F20a-failed-lookup-is-still-reported.md).

**Test.** `an_idle_node_stops_reporting_its_storage_once_that_is_mended_and_not_before`.

**Cost.** Up to 30 more reads for each fault.
