# W2a. Under `--early`, an engine that is not Python can still take a late file for an absent one
Status: open

**How it showed.** A shell script that tests for an optional weights file goes on without it, and exits with 0.

**Cause.** The kernel says ENOENT for a file that has not arrived, and only Python is told otherwise. Not even Python is, with `-S`
or a cleared environment, or if it lacks our package and has `-E`, `-I`, or a sandbox that hides `run`'s folder.

**Fix.** None. `run --help`, the README and first-token.md say which engines are unsafe. [Nine attempts](../reaching-native-engines.md) were made, at each place where a reader can be
reached: the file, the C library, the system call, and the start of the command. Each misses some engines, or gives wrong answers of its own, or breaks what `--early`
promises. We know of no other to try.

**Test.** `python/tests/test_patience.py::test_a_native_engine_sees_a_late_file`, which is expected to fail.

**Cost.** None.

**Review.** Two people made the attempts, and neither wrote W2's fix.
