# B115. A write that lands twice hides a rollback by hand
Status: open

**Found by** a review of 0.4.0, by a model.

**How it shows.** The first `tag` of an earlier release's tag adds a note to its file. Somebody rolls that file back to the same bytes, and the network then delivers our request a second time. `resolve` gives the last `tag`, and no error.

**Cause.** The write depends on an ETag, which is a hash of the bytes.

**Why no write can fix it.** Let the head hold bytes X, and let any series of requests close it, each with any condition on the bytes. A rollback puts X back. Delivered again, in order, each request meets the bytes that it met before, and succeeds.
The store then holds exactly what it held before the rollback, so a reader must give the same answer. A second write only doubles the requests that must be repeated. A date or an ETag that counts writes would tell, but a copy of the store changes those, and would put every tag in doubt.

That leaves not writing the head. Then earlier releases go on serving the old version, with no fault at all, or a person must edit each such tag in every bucket: see [the design](../one-writer-of-tags.md#closing-the-old-head). Our own retries are safe, since each has another note.

**Test.** `python/tests/sources/test_tag_histories.py::test_a_conditional_write_that_lands_twice_hides_no_rollback` is expected to fail.
