# B12. `tag-history` has false dates after a copy, and counts a repeated `tag`
Status: fixed

**Found by** a separate test of the store's tools, and one of the manual, by a model.

**How it showed.** After `cp -r`, every move was dated at the copy. After a retried deploy, the second entry was the current version.

**Cause.** Dates were the files' times, and it listed writes.

**Fix.** A move holds its time, and of equal neighbours the earliest is shown. Moves of earlier builds have only their files' times.

A separate check of the promises wants one entry for each confirmed `tag`, and so reports a repeat as lacking. No list can satisfy both: after A, B, B it wants B twice, and a rollback wants A second, with the newest first. A repeat moves nothing, so it stays out. Its move is still written.

**Test.** `python/tests/sources/test_tag_histories.py::test_the_history_has_each_change_once_with_its_own_time`.

**Cost.** Dates go by the writer's clock, and not the store's.
