# T13a. `publish` took the first page of a bucket, or the top folder of a mirror, for the whole
Status: fixed

**How it showed.** A bucket said that its listing was truncated, and gave no token to go on, as one does that knows only S3's first kind of listing. `publish` took that page, and exited with 0.
So it did with a mirror of the hub that gave no `siblings` and did not list subfolders. And a 503 hid that a name was both a file and a folder (T2a).
**Cause.** `object_store` ignores `IsTruncated`. The hub's listing was checked only against `siblings`. Any failure of the `HEAD` counted as "no such file".
**Fix.** Such a page is an error, for `versions` too. So is a hub's folder with no file in it, which Git cannot have. If the `HEAD` fails, the folder above is listed.
**Test.** In `python/tests/sources/`, `test_taking.py::test_a_listing_of_a_bucket_that_cannot_be_continued_is_not_taken_for_whole`, `test_a_failed_request_does_not_hide_that_a_name_is_both`
and `test_hub.py::test_a_mirror_that_lists_only_the_top_folder_is_refused`, which fail without the fix.
**Cost.** None. A server that leaves files out, and gives no sign of it, is still believed.

**Review.** A separate review tried honest answers from imitated servers: five forms of paged listing, one with an empty first page; six errors for the `HEAD`, with and without leave to list the folder above; and nested and excluded folders on the hub.
None was refused. The tests fail with the fix undone. GCS and Azure were only read, and no real service was reached.

**What it left.** A listing that lies without a sign is the same as a true one of fewer files. A missing shard is still refused (promise 90).
