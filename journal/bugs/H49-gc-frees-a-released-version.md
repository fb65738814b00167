# H49. `gc` deletes the version of a server that has released its lease
Status: fixed

**Found by** a check of the promises, by a model.

**How it showed.** A server ran for two graces under `--release-when-ready`, on an old version with no tag. `gc --delete-files` deleted its upload, so it could not have restarted.

**Cause.** Only the lease had told `gc` of it.

**Fix.** `run` goes on reporting the version to its agent, as a server that follows a tag does.

**Test.** `test_gc_keeps_the_version_of_an_engine_that_has_released_it`.

**Cost.** `run` stays for an engine that has become a daemon. A restarted agent hears of it within 2 s. A node that is absent cannot speak for such a server.
