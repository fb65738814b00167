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

**Review,** by a separate review. On one real agent, eight early starts straight after an eviction took 2.6 to 2.7 s each. In two racks of three, 9 of 20 such starts still took 10 to 20 s of a 22 s load, and none took over 8 s with `--stealing false`: by reading, small files that sort after the weights are the first to be stolen. The bytes were right, and no small file was read twice, also in a mix with the earlier build.
So those are now stolen last, from a head and from a domain (`table.rs::chunks_that_go_first_are_given_up_last`). The same rounds then took 3.5 to 8.6 s, in 20 of 20.
Seen and not traced: an early reader that joined five plain loads under a cap waited 15 to 19 s for its small files, as it did in one of two runs before the fix.

**Review,** by a separate review. With small files stolen last, eight rounds of early starts and evictions in two racks of three real agents took 1.4 to 2.8 s each, and six in a mix with the earlier build 1.2 to 6.7 s; the bytes were right, and no small file was read twice. An early reader that joined five plain loads under a cap still waited 19 s of a 22 s load, in 2 of 2 runs.

**After the review.** That is [P19a](P19a-early-reader-behind-a-plain-head.md).
