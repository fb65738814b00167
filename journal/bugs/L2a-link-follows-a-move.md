# L2a. A version dies when its folder moves, though the link that it was published through follows
Status: fixed

**How it showed.** `llama` led to one volume, and later to another with the same files. The load failed. That worked before L2's fix.

**Cause.** The record named only where the link had led.

**Fix.** The path as it was given is kept as a fallback.

**Test.** `python/tests/sources/test_places.py::test_a_version_follows_the_link_that_it_was_published_through_to_a_new_volume`,
which fails without the fix.

**Cost.** It counts as one of the version's 32 places.

**Review.** A link to the folder (bare, by `./` and in full), one above it and a file behind one were all followed to a new volume. `publish .` from inside
a link is not, since the process is then in the link's target.
