# H39c. A compile cache that is slow to copy holds its model up beyond `--compile-cache-wait`
Status: fixed

**How it showed.** On a slow home, `run` starts its command only when the copy is done, or at `--timeout`. That breaks promise 47, and did so at fe1f93d too.

**Found by** the fixer of [H39b](H39b-slow-copy-is-given-up.md), by reading the promise.

**Cause.** Only a copy that makes no headway is given up.

**Fix.** [H39](H39-hung-home-holds-run.md)'s fix counted the copy against that time. It was undone, since a cache that came late was then dropped while it was being copied, and compiling costs minutes.

Now that `run` stays, the command starts on time and [the copy follows it](../compile-caches.md#times-several-caches-and-a-late-copy).

**Test.** `python/tests/test_run_delays.py::test_a_copy_that_is_late_follows_the_command_and_replaces_nothing`.
