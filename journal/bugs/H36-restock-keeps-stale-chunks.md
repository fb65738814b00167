# H36. An agent panicked when a load resumed beside a late fetch
Status: fixed

**How it showed.** In the outside check's `storm`, seed 372611, an agent aborted with "a chunk is fetched from one source at a time". A prefetch had yielded, and resumed with chunks from its disk.
**Cause.** Since 72b3229, an upstream with a late fetch stays connected when its load stops. It kept chunks as ready that the load then had.
**Fix.** `Load::restock` reviews the upstreams.
**Test.** `crates/chain/src/member/load.rs::what_a_restock_brings_is_not_fetched_from_an_upstream_that_is_late`, which gives the same panic without the fix.
**Cost.** None.

**Review.** The change was read, and the whole suite run. That seed of `storm` was played again, once, and every promise held, though a seed does not fix the timing. No relative was tried.
