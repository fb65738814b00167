# P6. A collapsed loader held the chunks that it had begun to read hostage
Status: partly fixed

**How it showed.** The checker's `crawl` failed on seeds 1010 and 5010. It now passes both.
**Cause.** Begun reads cannot be stolen, and the loader was seldom proven to have fallen, since its own reads kept its queue full.
**Fix.** The proof of P5 also covers a loader's own link and a lender's. A fallen loader gives up its reads once, stops borrowing,
and loses its permit and its grant. **Still open,** in the simulator at a 160th: with no queue, a crawling read looks like slow
storage, and chunks of 4 MiB held a mate up for 13 to 94 s. With a queue of 4 s, a loader that began with its mate held it up for
11 to 13 s, and once for 121 s; a lender, for 13 to 24 s.
**Test.** `testing/sim/tests/sim/collapses.rs::a_collapsed_loader_is_not_waited_for_by_its_mate`, which fails without the fix.
`a_collapsed_loader_or_lender_is_never_waited_for` is expected to fail.
**Cost.** The reads that are given up are made again.

**Review.** Only read, and its tests were run.
