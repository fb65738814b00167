# T3a. `publish --upload` confirmed a version that lacked a file, or could never load
Status: fixed

**How it showed.** With a listing that lagged, readers got a version without its last file. With one flipped bit as the copy was hashed, every load failed.
**Found by** a separate review of the clients, on real processes.
**Cause.** The copy was listed and hashed afresh, and never compared with the folder.
**Fix.** The upload makes the folder's manifest, and nothing is published unless the copy's is the same.
**Test.** `python/tests/sources/test_odd_stores.py::test_an_upload_that_does_not_read_back_is_not_published`.
**Cost.** None. The refused copy stays under `chainload-uploads/`.
**Review,** by a separate review. A lagging listing and a flipped bit were refused. In 72 uploads with odd names, sizes, chunk sizes and selections, to a bucket and a directory, the exit code and the digest were those of the earlier build.
