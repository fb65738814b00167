# B15. An agent keeps a key that is refused
Status: fixed

**Found by** a separate test of troubles that other projects report, by a model.

**How it showed.** After a key was revoked and its file rewritten, loads failed for up to five minutes. With a fixed key that has expired, they wait.

**Cause.** `Session` renews only by time, and `ExpiredToken` always counts as passing.

**Fix.** A refused read makes the same login afresh, at most every 5 s, and is then sent once more. A denial of a file that is often absent does not. A first attempt heeded only S3's codes for a bad key, and only in `Session`. The original case refuted it: an instance's role is kept by `object_store`, and a revoked one gets a plain `AccessDenied`. `ExpiredToken` is a denial for a key in a variable or the URL, which can never change.

**Test.** `python/tests/sources/test_refusals.py::test_a_key_that_is_refused_is_read_again`, and `test_an_expired_key_that_cannot_be_renewed_is_a_denial`.

**Cost.** While a key is bad, or a model is denied, the node logs in every 5 s.
