# N210. A denied load fails when its only lender's store is a second late
Status: fixed

**Found by** `test_a_denied_load_waits_for_its_lender_to_come_back[pause-rack-False]`, on a busy machine. 0.4.0 has it too.

**How it showed.** The load exited with 77 under two seconds after its lender woke.

**Cause.** A lender refuses an errand if its store takes over a second to give the version's record, so that the borrower can go elsewhere. It answered [the canvass](../canvass.md) by the same rule, and that no was the load's last word.

**Fix.** For an inquiry, the lender waits for the record as long as the asker does.
With that alone the test still failed in 2 of 10 runs, just after the yes. Probably an earlier errand had run out of its second. So errands that are waiting now gain the patience that a slow answer earns.

**Test.** `python/tests/sources/test_canvass.py::test_a_denied_load_waits_for_a_lender_whose_store_has_become_slow` failed in four of five runs without the fix.

**Cost.** Beside an agent whose store hangs on the record, a hopeless load can take up to 30 s longer to fail, as it already did if the chunk's read hung.
