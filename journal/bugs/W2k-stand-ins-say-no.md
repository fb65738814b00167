# W2k. The stand-ins said no in a signal's handler, in a second thread, and for want of a descriptor
Status: fixed

**How it showed.** Under a fast timer, a handler's `isfile` said no for a late file 71 times in 100. When two threads opened versions early, one went on with only some of the stand-ins.
And `isfile` said no in a process that had no descriptor to spare.

**Cause.** While a path was being resolved, the stand-ins were off for the whole thread. Nothing made their installation one step. `isfile` takes any `OSError` for a no, ours included.

**Fix.** Paths are resolved without the stand-ins, so those are never off. A lock covers the installation, and forks. A process that cannot make a socket waits for the file.

**Test.** `python/tests/test_processes.py::test_a_thread_that_opens_early_while_another_does_gets_every_stand_in` and the two after it, which fail without the fix.

**Cost.** None.

**Review.** Its three tests failed with the fix reverted. Run: twelve threads that open two versions during 30 forks, a timer of 3 ms, a handler that closes the model in mid-wait, and `getsize` with no descriptor to spare.
All held. A deleted working directory did not: [W2n](W2n-deleted-working-directory.md).
