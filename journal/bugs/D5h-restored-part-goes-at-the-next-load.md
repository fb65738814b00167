# D5h. A part that plain `tar` restored goes at the next load
Status: open

**Found by** a separate test of the cache's fixes, by a model.

**How it showed.** A part of 4 MiB, of a version of 20, was restored to a disk of 25 MB. A load of 10 MiB then evicted it.

**Cause.** `sparse::shrink_to` does nothing if the filled copies fit the cap at the start, and nothing makes their holes later. D5c's fix left this.

**Tried.** Nothing yet. Always making the holes should do, and would slow the first start after a restore.

**Test.** Its expected failure is in `python/tests/test_kept_parts.py`.
