# W2h. Under a `run` that had capabilities but was not root, a Python that gave them up took a late file for an absent one
Status: fixed

**How it showed.** `run` had `CAP_SETUID`, and its command changed its user. Or `run` had no home and any capability, and its command dropped that. Nothing was said.

**Cause.** [W2d](W2d-python-folder-made-anew.md) moved the folder to a private home, or behind `/proc/PID/fd`, which refuses a process with fewer capabilities than that pid's.
`CAP_SYS_PTRACE` would also have led through a stranger's descriptors, as for root.

**Fix.** With `CAP_SETUID`, `run` uses root's places. With any capability, it uses no path through `/proc`.

**Test.** `python/tests/test_python_folder.py::test_a_command_may_give_up_what_run_has_without_being_root`, whose three cases fail without the fix.

**Cost.** Such a `run` often has no place left. It then warns, and waits for all the weights.

**Review.** Found and fixed in the review of W2d. Nobody else has tried it.
