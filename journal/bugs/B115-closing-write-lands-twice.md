# B115. A write that lands twice hides a rollback by hand
Status: open

**Found by** a review of 0.4.0, by a model.

**How it shows.** The first `tag` of an earlier release's tag adds a note to its file. Somebody rolls that file back to the same bytes, and the network then delivers our request a second time. `resolve` gives the last `tag`, and no error.

**Cause.** The write depends on an ETag, which is a hash of the bytes.

**Why it is open.** The store then holds exactly the bytes that it held before the rollback, so only a date or an ETag that counts writes could tell, and a copy of the store changes those: see [the design](../one-writer-of-tags.md#closing-the-old-head). Our own retries are safe, since each has another note.

**Test.** `python/tests/sources/test_tag_histories.py::test_a_conditional_write_that_lands_twice_hides_no_rollback` is expected to fail.
