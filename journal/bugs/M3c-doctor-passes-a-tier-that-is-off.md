# M3c. `doctor` passes a disk tier that is off
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** A disk failed as the agent started, and was mended. `doctor` called the tier sound, though nothing was written there. It was silent on a lost list of pins too.

**Cause.** It probed the folder, and did not ask the cache.

**Fix.** It asks the cache for both.

**Test.** `test_doctor_passes_a_mended_disk_only_if_its_tier_is_on` in `python/tests/test_reports.py`.
