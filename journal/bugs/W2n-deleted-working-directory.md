# W2n. A late file looked absent from a working directory that had been deleted
Status: fixed

**How it showed.** `isfile` said no for a path that began with `..`, which the kernel still follows.

**Cause.** `getcwd` fails there, and the stand-ins took that for a path that leads nowhere.

**Fix.** They then ask `/proc`.

**Test.** `python/tests/test_processes.py::test_a_late_file_is_seen_from_a_working_directory_that_was_deleted`, which fails without the fix.

**Cost.** None.

**Review.** Its test failed with the fix reverted. Run, with the directory and its parent deleted: `isfile`, `access`, `Path.exists`, `stat` with `dir_fd`, a path through `/proc/self/cwd`,
an absolute path, a name that is absent, and `listdir`. All held.
