# P404. Versions that storage refused kept their share of the cap
Status: fixed

**Found by** a model, on real processes.

**How it showed.** Storage answered 503 for six versions. A sound one got a seventh of the cap for 80 s.

**Cause.** Each bought all that its readers asked for, a dozen chunks or more, though it had every one refunded. And a failed read counted as broken off, and was paid for again, if the node had got any byte of any version in the last second.
That guess also missed reads that broke off at once: they passed the cap by a fifth.

**Fix.** While storage fails all its loaders and nothing has landed, a version orders only when it has no grant out. The read itself says whether bytes came (`Event::BrokenOff`). The sound load, which the cap allows in 50 s, takes 58 for 122.

At first that also kept an inquiry from ordering its chunk, so a hopeless load did not fail. The simulator showed it, and an inquiry is now exempt.

**Test.** The first two of `python/tests/sources/test_storage_cap.py`.
