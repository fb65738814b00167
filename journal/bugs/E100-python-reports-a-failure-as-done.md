# E100. Python's `tag` and `prefetch` succeed when they have failed
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A trainer ignored SIGCHLD. Both calls returned, though the commands had failed.

**Cause.** `subprocess` gives 0 for a child that it could not wait for, and we trusted only that.

**Fix.** For Python, the command prints its exit code last, and no code is a failure. Every command but `run` also puts SIGCHLD back, or it could not wait for a credential helper.

**Test.** `test_a_failure_raises_whatever_the_trainer_does_with_sigchld`.

**Cost.** The package needs a `chainload` command of its own release or later, as its wheel has.
