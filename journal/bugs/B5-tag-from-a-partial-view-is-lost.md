# B5. A tag is lost under a second login, or through a caching mount
Status: fixed

**Found by** a separate test of the store's tools, and one of what we assume of other services, by a model.

**How it showed.** `tag` exited with 0, and the fleet stayed on the version before.

**Cause.** The writer took a 403 or a cached "absent" for a free number, and readers climbed past its move to the older ones above.

**Fix.** Those now [name a forerunner that is no longer there](../tag-histories.md), and so do not count. They leave `tag-history` too.

**Test.** `python/tests/sources/test_tag_histories.py::test_a_writer_that_misses_later_moves_still_moves_the_tag`.

**Cost.** None.
