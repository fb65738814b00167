# T12. With the store absent, a short digest is reported as never published
Status: fixed

**How it showed.** `run NAME@SHORT` exited at once with 66 before the store was mounted, where a whole digest waits.

**Found by** the first reviews, of fe1f93d.

**Cause.** A missing root was taken for an empty listing, and the agent made any trouble with a listing final.

**Fix.** A missing root is an outage. The agent answers `unavailable`, and `run` and Python ask again each second, saying why,
until their timeout. Other commands fail with the true cause.

**Test.** `python/tests/sources/test_odd_stores.py::test_a_short_digest_waits_for_a_store_that_is_not_mounted_yet`, which fails
without the fix.

**Cost.** A new kind of refusal on the socket, which older clients take for `failed`. Python's `resolve` of a short digest now
waits too.

**Review.** The first reproduction was rerun, and the fix was otherwise only read. Nothing was found.
A second review tried six commands with the store absent, and with an empty mount point, which gave T12b.
