# B111. `tag` accepts a checkpoint that was changed through a mapping
Status: fixed

**Found by** a review of 0.4.0, by a model.

**How it showed.** In a tmpfs, such a write changes no time. `tag` passed the version, whose loads then failed.

**Cause.** A file with its old stamp was not read.

**Fix.** Stamps do not count in a tmpfs.

**Test.** `python/tests/sources/test_vouching.py::test_tag_sees_a_write_through_a_mapping_in_memory`.

**Cost.** There `tag` hashes every file.
