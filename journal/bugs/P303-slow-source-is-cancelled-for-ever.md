# P303. A source that was slow for everyone was cancelled for ever
Status: fixed

**Found by** a separate test of [cancelling by rate](../cancelling-by-rate.md), by a model, before any release.

**How it showed.** A model's source gave every node 17 s a chunk, while the rack loaded a quick adapter every 2 s. 24 MB were unfinished after 80 s, with 74 second reads.

**Cause.** A node's rate counted the bytes of all versions, so each in turn looked quick by an adapter's.

**Fix.** The quick node is judged by the chunks of this version that it has had. And a node cancels each chunk only once.

**Test.** `python/tests/sources/test_slow_reader.py::test_a_source_that_is_slow_for_all_is_read_once_beside_quick_ones`.
