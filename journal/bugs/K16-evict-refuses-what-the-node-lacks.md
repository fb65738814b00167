# K16. `evict` exits with 76 for a version that the node lacks
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** It was declared with a pin, and had yielded to a higher one.

**Cause.** The declaration was looked at before the cache.

**Fix.** With no copy and no load, the answer is 66. The declaration stands.

**Test.** `evict_finds_nothing_of_one_that_has_yielded_and_it_still_comes_back`, which replaces a test that expected 76.
