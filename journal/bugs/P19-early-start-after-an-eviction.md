# P19. Straight after an eviction, an early start waited for weights
Status: fixed

**How it showed.** With `--max-storage-rate 1MB`, each round of `run --early` and `evict` took about 20 s. With three small files and 40 MB of weights,
the first round's command started in 0.5 s, and later ones in 33 and 8 s by turns.

**Found by** a chance sighting, and then its fixer, on a real agent.

**Cause.** The small files had been read, so they could be granted again only after a census, which lasts a second after a drop. Meanwhile the planners granted weights that
had never been read: six chunks to the head, and as many in reserve. Nobody asks for more until those are nearly read, and at that rate each takes 4 s.

**Fix.** Once chunks that go first are free, the fastest reader that has only others is granted them unasked (`plan/grants/table.rs`). They need the same proofs as before.
Those rounds now take 3.9 s, which is what the cap asks for the one chunk that was begun during the census.

**Test.** `meetings::an_early_start_straight_after_an_eviction_does_not_wait_for_weights`, which fails without the fix, and a test in `table.rs`.
The simulator's loads have no chunks that go first. With every seventh made one for the occasion, 3,900 seeds of six families kept the promises, with some 900 such grants.

**Cost.** None known.
