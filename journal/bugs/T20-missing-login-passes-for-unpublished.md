# T20. A login that was not found passed for a version that was not
Status: fixed

**How it showed.** The metadata service answered 404, as for a machine with no role. `run` and `resolve` exited with 66.
**Found by** a separate review of the clients, on real processes.
**Cause.** Any 404 in an error's chain meant that the object was missing.
**Fix.** Only the object's own does. Another is denied access, and names the bucket and the login.
**Test.** `python/tests/sources/test_odd_stores.py::test_a_login_that_is_not_found_is_not_taken_for_a_tag_that_is_not`.
**Cost.** A listing of a bucket that does not exist now exits with 77.
**Review,** by a separate review. A metadata service that answers 404 now gives the same exit codes as one that answers 403. No other 404 was tried.
