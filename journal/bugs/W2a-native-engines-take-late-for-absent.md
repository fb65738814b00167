# W2a. Under `--early`, an engine that is not Python can still take a late file for an absent one
Status: open

**How it showed.** A shell script that tests for an optional weights file goes on without it, and exits with 0.

**Cause.** The kernel says ENOENT for a file that has not arrived, and only Python can be told otherwise from outside. So can no
Python that has `-S`, or a cleared environment.

**Fix.** None. [Blocking in the kernel](../early-start.md) was tried: it needs privileges, and showed zeros when its listener
died. A preloaded library would miss static and Go programs, and a reader that was stopped at each `stat` could not boot
meanwhile. `run --help`, the README and first-token.md say which engines are unsafe.

**Test.** `python/tests/test_patience.py::test_a_native_engine_sees_a_late_file`, which is expected to fail.

**Cost.** None.
