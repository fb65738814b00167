# E12. Two followers on one node block each other
Status: fixed

**Found by:** A separate test of the clients and the vLLM plug-in, by a model.

**How it showed:** In a tier with room for two versions, a tag moved twice during one server's long request. Neither server swapped again.

**Cause:** Each held another old version, and waited for the other's room.

**Fix:** Followers that have no room read each other's reports, and meet on one of the versions that they hold. None takes a version that its tag is
not known to have named.

**Test:** `test_two_followers_on_different_old_versions_make_room_for_each_other` in `python/tests/test_following.py`.

**Cost:** One more swap, and a `status` for each try that finds no room.
