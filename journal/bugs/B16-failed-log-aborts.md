# B16. `publish` and `gc` abort if their log cannot be written
Status: fixed

**Found by** a separate test of the manual, by a model.

**How it showed.** With standard error on a full disk, both died with 134.

**Cause.** The logger reported its own failure on standard error, which panics.

**Fix.** The one writer that every command's log uses drops what it cannot write.

**Test.** `python/tests/sources/test_vouching.py::test_publish_goes_on_though_its_log_cannot_be_written`.

**Cost.** None.
