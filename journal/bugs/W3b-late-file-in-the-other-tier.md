# W3b. A late file in the other memory tier resolved to a path that never leads to it
Status: fixed

**How it showed.** For a version that is spread over both memory tiers, a shard beside the resolved `config.json` was resolved in
turn. The result did not exist, then or later.

**Cause.** The stand-ins knew a file's placeholder only in the version's home tier.

**Fix.** They follow the link to the other tier too.

**Test.** `python/tests/test_patience.py::test_a_late_file_in_the_other_memory_tier_can_be_resolved`, which fails without the fix.

**Cost.** None.

**First review.** Found and fixed in the review of W3. The race that showed it failed in 12 runs of 24, and now in none.

**Review.** Six threads resolved late files again and again, 17,000 times, in two tiers behind a link, with deep names that were not ASCII. Every result led to the file, before it landed and after.
