# B14. An archived file is taken for an outage
Status: fixed

**Found by** a separate test of what we assume of other services, by a model.

**How it showed.** Azure answered 409, and the load still waited after 90 s.

**Cause.** A conflict counted as passing for every request, since a write may have a rival.

**Fix.** For a read it is final. An expired fixed key is part of [B15](B15-revoked-key-is-kept.md).

**Test.** `python/tests/sources/test_refusals.py::test_an_archived_file_fails_the_load`.

**Cost.** None.
