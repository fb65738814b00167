# D406. Overlapping leases starved a load that waited for real room
Status: fixed

**Found by** a separate test of the fix of [D222](D222-later-load-fails-an-earlier.md), by a model. Before that fix the load failed.

**How it showed.** In a tmpfs of 100 MB under a cap of 200, jobs of 3 s overlapped on 60 MB. A reader of another 60 was not in after 100 s, against promise 43.

**Cause.** Such a load stood aside, as one behind a pin does, and so started no drain.

**Fix.** It keeps its place if the ledger's own sums pass the file system's size, and drains are planned with that size for the cap.

**Test.** `test_overlapping_leases_do_not_starve_a_load_of_real_room`, which takes the 30 s that come before any drain.

**Cost.** Drains now hold readers back on such nodes too. No drain is made for room that another program's files have, and later loads pass by the cap, not by real room.
