# B1. One whom a bucket denies a model reads its pack or difference
Status: fixed

**Found by** a separate test of what the documents admit, by a model.

**How it showed.** A policy kept a reader out of `private/`. A plain agent with that login loaded the model from `.chainload/packs/`.

**Cause.** `publish` cannot see a bucket's policy, and only warned.

**Fix.** In a bucket, `--pack` and `--base` are refused before any work, unless `--packs-guarded` is given. [Keys from the files' own bytes](../packs.md#the-keys-are-undone) were built first, and undone. A web server's own rules stay unseen: [B1a](B1a-pack-behind-a-web-server.md).

**Test.** `python/tests/sources/test_packs.py::test_a_bucket_keeps_nothing_derived_until_it_is_said_to_be_guarded`.

**Cost.** Scripts that pack in a bucket need the flag.
