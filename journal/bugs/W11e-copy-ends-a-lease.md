# W11e. Closing a copy of a `Model` ended a lease
Status: fixed

**How it showed.** A worker was sent a `Model`, and closed it. That ended the worker's own lease on another version. Closing a `deepcopy` ended the original's.

**Cause.** The copy had the descriptor's number, which is 100 for the first lease of any process.

**Fix.** A copy holds no lease.

**Test.** `python/tests/test_processes.py::test_closing_a_copy_of_a_model_ends_no_lease`, which fails without the fix.

**Cost.** None.

**Review.** Its test failed on the package from before the fix. Run: closing a `deepcopy`, and closing a copy of an early model, in the opener and in a pool's worker. The lease lasted, and late files were still seen.
