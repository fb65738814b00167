# B22. `publish` gave up after 6 s of an outage between its steps
Status: fixed

**Found by** a separate test of the promises about publishing and logins, by a model.

**How it showed.** It exited with 1 after the whole copy. The version lacked its URL, its pack or its difference.

**Cause.** The note of the URL, and the first reads for a pack or a difference, were no part of the long job.

**Fix.** They are.

**Test.** `test_publish_outlasts_an_outage_after_the_copy`.

**Cost.** None.
