# H4a. Readers of a cached version waited ever longer for a load that waited for another load
Status: fixed

**How it showed.** One load crawled, and a second needed its room and a cached version's. Readers of the cached one waited 2, 4, 8, 16, 32 s.

**Cause.** H4's fix took only lasting leases for a reason not to drain. A load in progress, a leased copy that has been replaced, and a
victim that cannot be removed all counted as about to go.

**Fix.** A drain begins only if the load would fit once the whole, unpinned versions without a lasting lease had gone. Nothing else counts as free.

**Test.** `testing/sim/tests/sim/leases.rs::readers_do_not_wait_for_a_load_that_waits_for_another_load`, which fails without the fix.
Real agents showed the same, before and after.

**Cost.** The 30 s before a first drain start only once a drain could help.

**Review.** On a real agent with a pin, a crawling load and overlapping readers, none of 48 was held back. Once the crawl was cancelled, a drain came after 30 s and let the queued load in.
