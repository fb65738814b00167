# B13a. A cached digest loads under any name
Status: fixed

**Found by** a separate test of what the documents admit, by a model.

**How it showed.** One model's name with another's digest exits with 66 on a cold node, and starts the server on a warm one.

**Cause.** The cache goes by the digest alone.

**Fix.** The store is asked about a name that the node does not hold the digest under. The load is refused if it lacks or denies that record, and gives the record of a name that the node has. That second read keeps an empty mount or a bad login from failing a cached version. [B13b](B13b-wrong-name-with-no-store.md) is left.

**Test.** `python/tests/sources/test_refusals.py::test_a_cached_digest_loads_only_under_a_name_that_it_has`.

**Cost.** One request for a cached version's new name, and 3 s if the store hangs.
