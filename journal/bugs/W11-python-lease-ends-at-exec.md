# W11. A Python lease ended at `os.exec`
Status: fixed

**How it showed.** A launcher opened a model and became its engine. The next load evicted the model under it.

**Found by** the first reviews, of fe1f93d.

**Cause.** The lock was opened with close-on-exec.

**Fix.** The descriptor is inheritable, and numbered beyond those that shell scripts redirect. The new program may still close it,
so `os.execv` and `os.execve` first have the agent tie the lease to the process, as `run` does. Tying it at `open` would not let
`close` end it.

**Test.** `python/tests/test_open.py::test_a_launcher_that_becomes_its_engine_keeps_the_lease`, which fails without the fix.

**Cost.** A child of `os.system` shares the lease. An exec waits up to 5 s for an absent agent, and then
leaves a keeper (W11a).

**Review.** Tried an exec while the agent was down, which lost the lease: W11a.
