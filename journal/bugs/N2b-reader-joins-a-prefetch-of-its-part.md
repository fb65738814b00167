# N2b. A reader that joins a prefetch of its part waits for a larger load
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Beside a reader of 50 MB, `run --only` of 500 kB took 26 s if a rollout had asked for that part first, and 2 s if not.

**Cause.** Loads of one part shared a transfer, and the relay ranks that by its first load, which was a prefetch.

**Fix.** A part's readers and its prefetches have a transfer each (`Loader::fill`). It takes 1.4 s.

**Test.** `test_a_small_part_does_not_wait_for_one_that_went_first_before_it_came[prefetched]`, which fails without the fix.
