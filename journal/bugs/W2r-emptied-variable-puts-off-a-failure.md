# W2r. With `CHAINLOAD_ARRIVING` empty, a read learnt of a failed load 30 s late
Status: fixed

**How it showed.** After `open(early=True)`, in a process like [W2m](W2m-emptied-variable-breaks-import.md)'s.

**Cause.** It took the variable to mean that `run` would end it, and waited for that.

**Fix.** An empty variable counts as none here too.

**Test.** `python/tests/test_processes.py::test_a_variable_that_was_emptied_does_not_put_off_a_failure`, which fails without the fix.

**Cost.** None.

**Review.** Its test failed with the fix reverted. Run: a load that fails, with the variable empty or unset, in the process and in a worker. None was put off. With `[]`, which `run` never sets, the failure still comes 30 s late.

**What it left.** No promise covers a value of that variable which `run` never sets.
