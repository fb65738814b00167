# F302. A disk that is mounted late keeps what was evicted long ago
Status: fixed

**Found by** a separate test by a model, at the limits.

**How it showed.** A node missed over 256 evictions, and returned before its disk. An evicted version then stayed for good.

**Cause.** The node worked out what it had missed only for the copies that it had at that moment.

**Fix.** While a disk is away, the node does not count the record as reviewed, and drops no mark.

**Test.** `a_disk_that_returns_late_loses_what_was_evicted_and_keeps_what_was_loaded_since`.

**Cost.** Until that disk returns or is forgotten, an idle copy goes if a forgotten eviction falls in its group, which is one of 1,024.
