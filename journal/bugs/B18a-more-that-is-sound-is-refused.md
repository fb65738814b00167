# B18a. More stores and artifacts that are sound are refused
Status: open

**Found by** a separate test of what we assume of other services, by a model.

**How it showed.** An image with a line feed in an extended attribute, a bucket that refuses a quoted `If-Match`, lacks `DeleteObjects` or answers ranges with 200, and a mount that renumbers its files each fail `publish` or `gc`.

**Cause.** The `tar` crate splits records at line feeds. The bucket's requests have one form. A file's stamp has its inode number.

**Tried.** Nothing yet. Records must be read by their lengths, since skipping the error would let a value pose as a path.

**Test.** `python/tests/sources/test_refusals.py::test_an_attribute_with_a_line_feed_spoils_no_layer`. The other cases have none.
