# M3. `status` calls a staged part evicted
Status: open

**Found by** a separate test of one node, by a model.

**How it showed.** A part was staged on disk. While another part of that version loaded, the rollout showed as failed.

**Cause.** `Replica::safely_holds` requires all of the copy's chunks to be synced.

**Fix.** None. It should ask only for the part's.

**Test.** `test_a_part_stays_staged_while_another_part_loads` in `python/tests/test_reports.py`, which is expected to fail.

**Cost.** None.
