# P7g. Every domain took the whole cap while the senior was paused
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** With `--cross-domain false`, twelve domains read 24 MB/s under a cap of 2.

**Cause.** Until the senior had [counted those that read](P7c-domains-each-take-the-cap.md), each took itself for the only one.

**Fix.** Until then, it takes all the domains that it knows for readers (`peers/shared_cap.rs`). They now read 1.8 MB/s.
Most agents know only twenty, and after 5 s with no answer each takes the whole cap. Both are [P7f](P7f-each-planner-takes-the-cap.md).

**Test.** `python/tests/sources/test_shared_cap.py`.

**Cost.** A domain that reads alone has only its share for those 5 s. They were 15 at first ([P7h](P7h-lone-domain-keeps-its-share.md)).
