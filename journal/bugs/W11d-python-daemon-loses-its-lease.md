# W11d. A Python lease ended when its process closed its descriptors
Status: fixed

**How it showed.** A program opened a model and became a daemon. The model could then be evicted under it, and `close` closed whichever file had the lock's number by then.
The lease also ended after an `execv` that had been imported by name, if the new program closed its descriptors.

**Cause.** The lease was only a descriptor, and [W11](W11-python-lease-ends-at-exec.md) wrapped the exec functions only in `os`.

**Fix.** The lock's file is mapped too, which keeps its `flock`. The descriptor is used only while it still leads to that file. The exec functions are replaced in every loaded module.

**Test.** `python/tests/test_processes.py::test_a_daemon_that_closes_its_descriptors_keeps_its_lease_until_it_closes_that` and
`test_a_lease_lasts_through_an_exec_that_was_imported_by_name`, which fail without the fix.

**Cost.** A process's first `open` takes 2 ms more, or 5 to 11 with torch loaded. A Python that was built without `ctypes` has only the descriptor.

**Review.** Its tests failed with each of the three parts reverted. Run, after closing every descriptor: an exec, a second lease that takes the first one's number, `fileno`, and closing twice. Also a forked child that closes the model.
All held. An exec that does not go through `os` did not: [W11g](W11g-native-exec-then-close.md).
