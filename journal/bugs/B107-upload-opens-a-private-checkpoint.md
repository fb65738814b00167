# B107. An upload is more open than its source
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** A checkpoint had the usual modes, in a home directory of mode 700. Every user could read its upload and manifest. Even a private upload's folders showed its names and sizes.

**Cause.** The folders above the source did not count, and the upload's own folders got the umask's mode.

**Fix.** The whole path counts, but for folders that are above the store too, which shield the copy alike. Each folder gets the readers of its original, and a private download's is its owner's alone. In a directory, `--uploads-guarded` leaves the folders above out.

**Test.** `python/tests/sources/test_private_uploads.py::test_an_upload_is_as_private_as_the_whole_path_to_its_source` and the two after it.

**Cost.** An upload from a private home needs `--uploads-guarded`, in a bucket or for agents of another user.
