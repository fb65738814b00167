# H39b. A compile cache that had arrived was dropped while it was being copied
Status: fixed

**How it showed.** A cache came after 8 s, and needed 4 s to be copied. `run` started without it, and left the draft.

**Found by** a separate review of H39's fix, on real processes. No release had it.

**Cause.** That fix counted the copy against `--compile-cache-wait`.

**Fix.** The copy reports each name and each MiB. It is given up only after `--compile-cache-wait` without one, or at `--timeout`.

**Test.** `python/tests/test_run_delays.py::test_a_slow_copy_of_a_compile_cache_is_whole_or_absent_and_holds_nothing_up`, which fails without the fix.

**Cost.** A slow copy delayed the command, until [H39c](H39c-slow-copy-holds-the-model.md) was fixed. A home that hangs costs the whole of `--compile-cache-wait`, even after a late cache.

**Review,** by a separate review. Slow copies of 4 to 8 s arrived whole, also after a late cache and with `--compile-cache-wait=1`, as did files of sizes around a MiB. A stalled copy, and one that reached `--timeout`, were given up with a warning.
