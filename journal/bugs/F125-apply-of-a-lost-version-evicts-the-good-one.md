# F125. An `apply` that fails has evicted the good version
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** The new version's files had been deleted. It exited with 65, after every node had dropped the old.

**Cause.** It skipped the check of files that `prefetch` makes.

**Fix.** It checks each version that is new to the declarations, before it records anything.

**Test.** `neither_a_cancel_nor_an_apply_that_is_refused_ends_anything`.

**Cost.** One request to storage for each file of a new version.
