# W11g. A Python lease ends if native code execs a program that closes its descriptors
Status: open

**How it showed.** A program opened a model, and called `execl` through `ctypes`. Once the new program had closed every descriptor, the model could be evicted. `posix.execv` does the same.

**Cause.** An exec ends [W11d](W11d-python-daemon-loses-its-lease.md)'s mapping, and only the functions of `os` tell the agent first.

**Fix.** None. Use `os.exec`, or `run`. Two ways were weighed, and neither was tried: an idle process for every lease, and a new request that unties a lease, so that `open` could tie it.

**Test.** `python/tests/test_processes.py::test_a_lease_lasts_through_a_native_exec_whose_program_closes_its_descriptors`, which is expected to fail.

**Cost.** None.

**Review.** None yet.
