# B18a. More stores and artifacts that are sound are refused
Status: fixed

**Found by** a separate test of what we assume of other services, by a model.

**How it showed.** An image with a line feed in an extended attribute, a bucket that refuses a quoted `If-Match`, lacks `DeleteObjects` or answers ranges with 200, and a mount that renumbers its files each fail `publish` or `gc`.

**Cause.** The `tar` crate splits records at line feeds. The bucket's requests have one form. A file's stamp has its inode number.

**Fix.** We walk a tar ourselves, and read its records by their lengths; skipping the crate's error would have let a value pose as a path. A 412 for a file whose ETag is unchanged is tried again without the quotes. Each kind of delete falls back to the other. A bucket's 200 counts for a range that is the whole file. If only an inode number has changed, the files are hashed again.

**Test.** `python/tests/sources/test_refusals.py::test_an_attribute_with_a_line_feed_spoils_no_layer`, `no_value_poses_as_a_record_and_no_damage_causes_a_panic`, and `python/tests/sources/test_odd_buckets.py`. The mount has no test here.

**Cost.** On such a mount, `publish` reads everything twice.
