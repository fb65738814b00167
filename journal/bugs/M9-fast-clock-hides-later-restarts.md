# M9. After a fast clock is put right, `history` hides later restarts
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** It showed only a load from eight hours in the future.

**Cause.** The latest record was taken to be the one with the latest date.

**Fix.** When a load ends, the agent drops records that are dated over 30 s ahead.

**Test.** `python/tests/test_history.py::test_a_record_from_a_fast_clock_hides_no_later_load`.

**Cost.** A load under a clock that is far behind drops the sound records in the same way.
