# W2n. A late file looked absent from a working directory that had been deleted
Status: fixed

**How it showed.** `isfile` said no for a path that began with `..`, which the kernel still follows.

**Cause.** `getcwd` fails there, and the stand-ins took that for a path that leads nowhere.

**Fix.** They then ask `/proc`.

**Test.** `python/tests/test_processes.py::test_a_late_file_is_seen_from_a_working_directory_that_was_deleted`, which fails without the fix.

**Cost.** None.

**Review.** None yet.
