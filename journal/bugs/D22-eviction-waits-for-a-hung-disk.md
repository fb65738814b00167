# D22. Each eviction waited for a disk that was known to hang
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Long after the agent had given up a frozen disk, each load that evicted took 5.1 s, and not 0.1.

**Cause.** The victim's backup was stuck, and so counted as on its way.

**Fix.** Nothing is on its way to a disk that hangs.

**Test.** `no_eviction_waits_for_a_disk_that_is_known_to_hang`.

**Cost.** None.
