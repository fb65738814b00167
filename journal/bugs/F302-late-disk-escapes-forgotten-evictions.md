# F302. A disk that is mounted late keeps what was evicted long ago
Status: fixed

**Found by** a separate test by a model, at the limits.

**How it showed.** A node missed over 256 evictions, and returned before its disk. An evicted version then stayed for good.

**Cause.** The node worked out what it had missed only for the copies that it had at that moment.

**Fix.** The node notes how far it had read when the disk went. Copies that come back with the disk have missed all since.
At first the whole node did, which a second test caught: it dropped a copy from memory for an eviction that had named another node.

**Test.** `a_disk_that_returns_late_loses_what_was_evicted_and_keeps_what_was_loaded_since`, and `a_node_that_is_in_touch_without_its_disk_misses_nothing`.
