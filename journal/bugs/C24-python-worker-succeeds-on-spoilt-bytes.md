# C24. A `multiprocessing` worker exits with 0 on spoilt bytes
Status: fixed

**Found by.** A separate test of the clients, by a model.

**How it showed.** A forked worker read a file that root had just changed, and ended with its model open, before an agent had noticed. The job succeeded.

**Cause.** The last look at an open model is an `atexit` handler. A forked worker ends by `os._exit`, which runs none.

**Fix.** The look is also a finaliser of `multiprocessing`, in a worker that opens a model or inherits one. A program that calls `os._exit` itself must close its model first.

**Test.** `test_so_is_a_worker_that_ends_with_its_model_open`.

**Cost.** Each such worker asks the agent once as it ends.
