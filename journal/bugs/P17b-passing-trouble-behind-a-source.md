# P17b. A passing trouble of the bucket behind a hub or a registry fails the load
Status: fixed

**How it showed.** A hub's link led to a bucket that answered a few reads with 400 and `RequestTimeout`. The load failed. No release had this.

**Cause.** The fix to P17a made a source's 4xx final unless its body names a passing trouble, and never read the body.

**Fix.** It is read. One that cannot be read leaves the answer final.

**Test.** `python/tests/sources/test_hub.py::test_a_passing_trouble_of_the_bucket_behind_the_hub_fails_no_load`, which fails without the fix. The errors are imitated.

**Cost.** None.

**Review.** Only read, and reran its test. The body is bounded as any document is.
