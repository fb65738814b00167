# B23. `publish --upload` took 3 GB of memory
Status: fixed

**Found by** a separate test of the promises about publishing and logins, by a model.

**How it showed.** With one file of 47 GB beside shards of 4.7 GB, and a slow bucket, the peak was 3.1 GB. With equal shards it was 1.26 GB.

**Cause.** Each small file got as many reads as the large one, and each held eight parts for the bucket.

**Fix.** Files share the reads by size, and 32 parts among them. The first case now peaks at 0.98 GB.

**Test.** `test_an_upload_to_a_slow_bucket_takes_about_a_gigabyte`.

**Cost.** At most 32 parts are on their way to a bucket, where there were 64 from a source and 128 from a folder. That was not timed.
