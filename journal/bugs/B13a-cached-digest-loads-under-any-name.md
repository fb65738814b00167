# B13a. A cached digest loads under any name
Status: open

**Found by** a separate test of what the documents admit, by a model.

**How it showed.** One model's name with another's digest exits with 66 on a cold node, and starts the server on a warm one.

**Cause.** The cache goes by the digest alone.

**Tried.** Nothing yet. A load could ask the store about a name that the node has not seen, but must still work offline for a version with over 16 names.

**Test.** `python/tests/sources/test_refusals.py::test_a_cached_digest_loads_only_under_a_name_that_it_has`.
