# M3. `status` calls a staged part evicted
Status: fixed

**Found by** a separate test of one node, by a model.

**How it showed.** A part was staged on disk. While another part of that version loaded, the rollout showed as failed. In the property test `need_histories`, a part's seal gave `Incomplete` with no chunk missing.

**Cause.** `Replica::safely_holds` required all of the copy's chunks to be synced.

**Fix.** It asks only for the part's.

**Test.** `test_a_part_stays_staged_while_another_part_loads` in `python/tests/test_reports.py`, and `two_parts_are_prefetched_to_disk_at_once_and_each_is_staged_by_its_own_sync` in `crates/cache/src/tests/needs.rs`.

**Cost.** None.
