# M10a. `ChainloadHardwareFailing` says that a full disk loses data
Status: open

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** The alert fired for a disk tier that was only full.

**Cause.** `ENOSPC` counts in `disk_errors_total`.

**Fix.** None. A full disk needs its own counter and alert.

**Test.** `test_a_full_disk_is_not_counted_as_a_failing_one` in `python/tests/test_reports.py`, which is expected to fail.

**Cost.** None.
