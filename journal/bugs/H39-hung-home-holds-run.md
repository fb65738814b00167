# H39. A home that hung held `run --early` and `run --compile-cache` for ever
Status: fixed

**How it showed.** `$HOME` was on a mount that never answered, and the model was in memory. Neither command started, nor ended at `--timeout`.

**Found by** a separate review of the clients, on real processes.

**Cause.** Python's folder and the cache's copy were written on the main thread, with no limit.

**Fix.** Each is written on a thread that is left behind at a limit. The folder gets 5 s, or half of what is left of `--timeout`, and then goes to `/tmp`. The copy is given up
at `--timeout`, or when it has made no headway for `--compile-cache-wait` (2 s at least), and then costs a warning. The first form of this gave up slow copies too (H39b). H39a remains.

**Test.** `python/tests/test_run_delays.py::test_a_home_that_hangs_is_left_behind`, which fails without the fix.

**Cost.** A copy that is given up leaves its draft (H41).
If no thread can be started, there is no limit.

**Review,** by a separate review. With a hung home, `--early` and `--compile-cache` started within 2 s. A cache of 3,000 files arrived whole in plain use, also for four runs at once. One that came after 8 s and took 4 s to copy was given up, which is [H39b](H39b-slow-copy-is-given-up.md), since fixed.

**What it left.** Nothing. [H39a](H39a-fuse-server-holds-the-exec.md) is fixed, and Python's folder went with [the gate](../gate.md). If no thread can be started, `run` now warns and does without the cache.
