# H25a. After `open(early=True)`, a failed load hung a `multiprocessing` pool
Status: fixed

**How it showed.** A worker was reading a late file. Its caller waited for ever.

**Cause.** [W2b](W2b-opening-early-hides-late-files.md)'s `WeightsLost` is no `Exception`. A pool's worker passes on only those, and dies of any other.

**Fix.** In `multiprocessing.pool`, the name `Exception` covers it too. So the caller gets it.

**Test.** `python/tests/test_processes.py::test_later_workers_see_a_late_file_and_pass_on_the_failure_of_its_load`, which fails without the fix.

**Cost.** None.

**Review.** Its test hung with the fix reverted. A load failed under an executor, a `ThreadPool`, `imap` and its input, a manager's pool and asyncio, and each caller got an error. A pool's other errors are passed on as before.
A pool whose initializer reads the file starts workers for ever, as Python's does for any error there. Reading found [H25b](H25b-failed-load-hangs-another-pool.md).
