# B100. A denied read of a tag counts as "no such move"
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** With a release role that has its own KMS key, `resolve` gave 66, and `gc` deleted the tagged upload. After two passing 403s, or behind a web server's rule, `resolve` gave an old version and exit code 0.

**Cause.** S3 answers 403 for what it lacks to a login that may not list, so every 403 from a URL was taken for that.

**Fix.** Only a 404, or a listing without the file, proves absence. Otherwise the lookup fails with 77. AWS's own denial of `s3:ListBucket` still counts as a 404.
The same mistake made `publish` drop a pack from a record, delete a delta that a denied index still named, pass a freed upload whose record was denied, and overlook a downloader's leftovers in an outage.

**Test.** `python/tests/sources/test_tag_histories.py::test_no_two_denied_requests_give_an_old_version` and `test_a_tag_that_is_listed_and_denied_is_not_absent`, and `test_tags.py::test_a_tag_needs_no_listing_no_head_and_no_condition_but_only_a_404`. The four smaller cases have none.

**Cost.** Tags and URLs no longer work on a store that answers 403 for what it lacks and gives no listing. Digests load there.
