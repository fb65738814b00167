# M10b. No alert fires for a disk that is bad at the start, or for a tag that is gone
Status: fixed

**Found by** a separate test of the operator's tools, by a model, with a real Prometheus.

**How it showed.** Nothing fired for a disk that was read-only as the agent started, for rot that was met before the first scrape, or for servers that all exited with 66 after an `untag`.
A server that waited seven minutes for its tag fired only the warning about storage.

**Cause.** A tier that is off counts no errors. Only two rules had [M10](M10-alerts-miss-and-invent-refusals.md)'s clause for a young agent. A reader was counted only once its version was known.

**Fix.** The gauge `disk_off`. Every rule on a counter has that clause. A reader's lookup of a tag counts in `load_readers` while it lasts, and in `loads_total` if it is refused.
Counting each failed try of the disk as an error was the other option, but it would add one every second.
We first took every patient lookup for a reader's. A separate test of that fix found that this counted a compile cache's, and missed short digests, so a reader now says `for_reader`.

**Test.** `python/tests/test_metrics.py`, and `test_chart.py`'s test of the alerts.
