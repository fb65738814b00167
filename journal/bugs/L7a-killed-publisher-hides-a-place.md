# L7a. A publisher that was killed in a race could hide another's folder from agents that read over HTTP
Status: fixed

**How it showed.** In a bucket that ignores conditions, a publisher overwrote the record that another had just written, and was killed
before it could mend that. Its folder was deleted. An agent that read the bucket over HTTP failed, though the other folder was whole.
A `publish` by an earlier build did the same, with no race.

**Cause.** The other folder's note was still there (L7), but only a listing found it, and HTTP has none.

**Fix.** Each note has a trail of markers, one for each prefix of its hash, which `GET` can follow (`crates/store/src/trail.rs`). Two publishers
may write one marker, but either's will do, so none needs a condition. Two notes share a whole trail once in 16 million times.

**Test.** `python/tests/sources/test_racing_publishers.py::test_such_a_folder_is_found_over_http_too` and
`test_each_folder_that_a_record_has_lost_is_found_over_http`, which fail without the fix.

**Cost.** A new folder, `.chainload/trails/`, which earlier builds pass over. One more listing and one more small write for a version's first place, and 12
writes for each later one. An agent that cannot list makes 5 small requests for a chunk that is bad in every place of the record, and up to 48 more for each
later place. A load of one chunk that was lost everywhere made 10, 98 and 266, with 1, 2 and 4 places. One that finds its chunks makes none.

**Review.** Over nginx, a folder was found after fe1f93d had overwritten the record, also among the markers of a withdrawn version. One that fe1f93d had itself published was not (L7b).
