# L7a. A publisher that is killed in a race can hide another's folder from agents that read over HTTP
Status: open

**How it showed.** In a bucket that ignores conditions, a publisher overwrote the record that another had just written, and was killed
before it could mend that. Its folder was deleted. An agent that read the bucket over HTTP failed, though the other folder was whole.
Different NFS clients are in the same position, and so is a `publish` by an earlier build, which needs no race.

**Cause.** The other folder's note is still there (L7), but only a listing finds it, and HTTP has none.

**Fix.** None for that agent. Nothing is lost: agents that read the directory or the bucket find the note, and the next `publish` of
the version puts it back in the record. Numbered notes could be found with `GET` alone, but claiming a number takes the very
conditional write that is missing.

**Test.** `python/tests/sources/test_racing_publishers.py::test_such_a_folder_is_found_over_http_too`, which is expected to fail.

**Cost.** None.
