# T12e. `versions` left out a version or a tag that it could not look at
Status: fixed

**How it showed.** In a directory store, one `stat` of a record or a tag failed with an I/O error. The version was absent, or had no tag, with exit code 0 and no warning.

**Found by** a separate review of the clients, on real processes.

**Cause.** `object_store` drops such an entry from a listing, whatever the error.

**Fix.** We walk the folder ourselves. Any error but an entry's absence is tried again, and then fails the command.

**Test.** `python/tests/sources/test_odd_stores.py::test_versions_leaves_out_nothing_that_it_cannot_look_at`, which fails without the fix.

**Cost.** None.

**Review,** by a separate review. Failed a `stat` of a record and of a tag, and both were listed. Broken links and drafts are passed over; loops and private folders fail the command, as before.
