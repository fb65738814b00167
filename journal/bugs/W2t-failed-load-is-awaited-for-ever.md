# W2t. After `open(early=True)`, opening a file of a failed load hung
Status: fixed

**How it showed.** The checkpoint had been overwritten, and the store took half a second for a read. `open` was still waiting after 80 s, where `Model.wait` raised after 3.
**Found by** a separate review of the clients, on real processes.
**Cause.** The wait hung up every 2 s to look at the directory. That withdrew its load, and the next began afresh, so one that took over 2 s to fail never did.
**Fix.** It keeps one connection, and looks at the directory meanwhile.
**Test.** `python/tests/test_patience.py::test_opening_a_file_fails_though_its_load_takes_long_to_fail`.
**Cost.** None.
**Review,** by a separate review. An `open` after `open(early=True)` got its bytes or `WeightsLost` with the agent killed, paused or its socket deleted, and from 100 threads, and an alarm's handler still ended it. A wait goes on after another thread closes the model.
