# W2q. Workers of the `multiprocess` package from before an early opening missed late files
Status: fixed

**How it showed.** `isfile` said no in such a worker.

**Cause.** [W2i](W2i-older-workers-miss-late-files.md)'s fix looked only for workers of `multiprocessing`, of which that package is a copy.

**Fix.** It looks under both names.

**Test.** `python/tests/test_processes.py::test_earlier_workers_of_the_multiprocess_package_never_miss_a_file_either`, which fails without the fix.

**Cost.** Such a process waits for all the weights, as in W2i.

**Review.** Its test failed with the fix reverted. Run on the real package, with fork, spawn and a fork server: a pool from before `open`, one from after it, and one that had ended. All nine saw the file.
`open` waited only for a pool that was alive, or a fork server.
