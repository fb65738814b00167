# W2b. After Python's `open(early=True)`, and to `io.FileIO`, a late file still looked absent
Status: fixed

**How it showed.** `is_file()` said no in the process that had opened the version, and in its workers. After a failed load, code
that swallows errors went on without the file.

**Cause.** Only `run --early` installed the stand-ins, and `io.FileIO` had none.

**Fix.** `open(early=True)` installs them too, until `close`, and names the version in `CHAINLOAD_OPENED_EARLY` for workers that
have our package. With no `run` to end the process, a failed load raises `WeightsLost`, which is no `Exception`. `io.FileIO` is
replaced by a subclass that waits.

**Test.** `python/tests/test_patience.py::test_a_process_that_opens_a_version_early_waits_for_its_files_and_so_do_its_workers`,
`test_an_engine_that_opened_early_cannot_swallow_the_failure_of_its_load` and two more of `READS`, which fail without the fix.
`test_early.py` now asks `posix.open` to see that a late file gives ENOENT, since `Path.open` waits.

**Cost.** Code that polled for `FileNotFoundError` now blocks instead; `has_arrived` and `wait_for` do not.

**First review.** Found and fixed in the review of W2.

**Review.** What a module had imported before `open(early=True)` still gave ENOENT: W2e. `posix.open` in `test_early.py` is as strict,
since it asks the kernel what `Path.open` used to.
