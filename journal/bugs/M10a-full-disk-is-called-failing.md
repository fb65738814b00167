# M10a. `ChainloadHardwareFailing` says that a full disk loses data
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** The alert fired for a disk tier that was only full.

**Cause.** `ENOSPC` counts in `disk_errors_total`.

**Fix.** `ENOSPC` and `EDQUOT` count in `disk_full_total`, which has its own alert.

**Test.** `test_a_full_disk_is_not_counted_as_a_failing_one` in `python/tests/test_reports.py`.

A prefetch that fails on a full disk is not counted, as a separate test of the fix noticed. Its command fails with that cause, and the counter is for what would otherwise be silent.
