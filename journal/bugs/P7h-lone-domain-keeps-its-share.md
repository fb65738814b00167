# P7h. A frozen senior held a lone domain's load up for 14 s
Status: fixed

**Found by** a separate test of the relay, by a model.

**How it showed.** With `--cross-domain false` and a cap on storage, one domain of 16 loaded alone. It took 16.1 s instead of 2.1.

**Cause.** [P7g](P7g-cap-before-the-count.md)'s fix left it a sixteenth of the cap for 15 s.

**Fix.** That guess lasts 5 s (`peers/shared_cap.rs`). The load now takes 6.8 s.

**Test.** `python/tests/sources/test_shared_cap.py`.

**Cost.** If many domains load while the senior is frozen, they pass the cap 10 s sooner ([P7f](P7f-each-planner-takes-the-cap.md)).
