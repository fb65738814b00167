# P15c. In a directory store, a place that hung hid the others
Status: fixed

**How it showed.** The newest place was on a second mount below the store, which hung. The load timed out, though the record and an older place could be read.

**Found by** a separate review of the clients, on real processes.

**Cause.** A directory that hangs gets one trial at a time. Each went to the hung place, and the look for others that followed was refused at once.

**Fix.** If that look fails too, the load moves on to the next place in the store that the record named when it began.

**Test.** `python/tests/sources/test_places.py::test_a_place_on_a_mount_that_hangs_does_not_hide_the_others`, which fails without the fix.

**Cost.** After an outage of the whole store that lasts over 10 s, a load may go on from an older place. A copy that is published during such a hang is found only by a new load.

**Review,** by a separate review. With the newest place on a hung mount, the load ended in 14 s. Through 17 s of outage of a whole HTTP store, loads got right bytes with the older place sound, gone, changed or hung.

**What it left.** Nothing. A load now finds a copy that is published during the hang: `test_a_copy_that_is_published_while_the_only_place_hangs_is_found` passes, and fails on 55530738.
