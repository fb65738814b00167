# T14a. `publish` panics on any OCI layer that is a tar
Status: fixed

**How it showed.** It exited with 101. No release had this: it came with the store's own pool of threads.

**Cause.** The tar's reader asked for the current runtime, and the new pool's threads have none.

**Fix.** It is handed the runtime. Nothing else in the crates asks for one in that way.

**Test.** `python/tests/sources/test_oci.py::test_files_inside_uncompressed_archives_are_read_in_place`, which fails without the fix.

**Cost.** None.

**Review.** Every other piece of work for the store's threads was read, and none asks for a runtime. The tests of OCI layers were run.
A second review published 17 odd tars with the real binary, and none panicked.
