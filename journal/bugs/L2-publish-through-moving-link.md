# L2. A version published through a `latest` link dies when the link moves
Status: fixed

**How it showed.** Yesterday's version could not be loaded, though its files were untouched.

**Found by** the first reviews, of fe1f93d.

**Cause.** The record named the link.

**Fix.** Links in PATH are resolved. For each file behind a link below PATH, the record also names the target. The link itself
stays as a fallback, for when it is the target that moves. The digest is as before.

**Test.** `python/tests/sources/test_places.py::test_a_version_outlives_the_link_that_it_was_published_through`, which fails
without the fix.

**Cost.** The record gains `targets`, which older agents ignore. A record holds 4 MiB, so a folder with over about 20,000 links is
refused. A version that was published earlier depends on its link until it is published again.

**Review.** A hub cache's snapshot, published and loaded by this build and the old one in all four ways, works. A folder that moves under its link did not (L2a).
