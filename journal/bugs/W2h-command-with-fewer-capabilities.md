# W2h. Under a `run` that had capabilities but was not root, a Python that gave them up took a late file for an absent one
Status: fixed

**How it showed.** `run` had `CAP_SETUID`, and its command changed its user. Or `run` had no home and any capability, and its command dropped that. Nothing was said.

**Cause.** [W2d](W2d-python-folder-made-anew.md) moved the folder to a private home, or behind `/proc/PID/fd`, which refuses a process with fewer capabilities than that pid's.
`CAP_SYS_PTRACE` would also have led through a stranger's descriptors, as for root.

**Fix.** With `CAP_SETUID`, `run` uses root's places. With any capability, it uses no path through `/proc`.

**Test.** `python/tests/test_python_folder.py::test_a_command_may_give_up_what_run_has_without_being_root`, whose three cases fail without the fix.

**Cost.** Such a `run` often has no place left. It then warns, and waits for all the weights.

**Review.** Found and fixed in the review of W2d. A separate review tried 30 imitated containers, as process 1. With a writable or a read-only root, these all started early, and their Python was made to wait:
root with Docker's capabilities or none, root that changes its user, a plain user with or without a home, and the chart's settings. Our units start no `run`.
These warn and wait: a user with ambient `CAP_SETUID`, one with another ambient capability and no home, and root with `/run` and `/dev` both read-only. The warning named `/tmp`,
which was writable, and now says that the place must not be shared. The harnesses no longer pass on the real `HOME`. No assertion changed with that, and `test_python_folder.py` sets its own.
