# B501. Under `sh`, the manual's backup has a tag whose version it lacks
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** The script was run by dash, as cron does, while a version was published and tagged. It exited with 0, and `run` of that tag from the backup exited with 66.

**Cause.** It wrote three exclusions as one, with braces. Only bash expands those, so the last `rsync` copied the tags again, after the manifests.

**Fix.** Three flags.

**Test.** `test_the_manuals_backup_copies_no_tag_after_the_rest`.
