# H25b. A failed load hung a pool of the `multiprocess` package
Status: fixed

**How it showed.** After `open(early=True)`, its caller waited for ever. Hugging Face's `datasets` uses that package.

**Cause.** It is a copy of `multiprocessing` under another name, which [H25a](H25a-failed-load-hangs-a-pool.md)'s fix did not reach.

**Fix.** The same, for that name.

**Test.** `python/tests/test_processes.py::test_the_pool_of_the_multiprocess_package_passes_on_a_failed_load_too`, which fails without the fix.

**Cost.** None.

**Review.** Its test hung with the fix reverted. Run on the real package: `apply` with fork, `map` with spawn and `imap` with a fork server. Also both executors of `concurrent.futures`, and `asyncio.to_thread`.
All passed the failure on. But workers of that package from before `open` were missed: [W2q](W2q-older-workers-of-another-pool.md).
