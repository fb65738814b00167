# T23. `doctor` passed a version that could never get in
Status: fixed

**How it showed.** It said "ok" of one that `run` refused with 73, since a file fitted neither memory tier, and of one that a pin kept out.
**Found by** a separate review of the operator's tools, on real processes.
**Cause.** It compared the size with the sum of the caps.
**Fix.** It asks the calculation that admits loads.
**Test.** `python/tests/test_operating.py::test_doctor_fails_a_version_that_can_never_get_in`.
**Cost.** None.
**Review,** by a separate review. In 328 random cases of tiers, pins and file sizes, `doctor` failed a version exactly when `run` then could not get it in.
