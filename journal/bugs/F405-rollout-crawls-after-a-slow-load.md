# F405. After one load from slow storage, rollouts crawl on the servers
Status: fixed

**Found by** a separate test by a model, with no fault.

**How it showed.** Two servers loaded 16 MB while storage gave 1 MB/s. With fast storage, a prefetch of 150 MB then went at 0.5 MB/s for five minutes.

**Cause.** The rate at which peers had relayed was taken for the link's, for sixteen times the bytes that were measured. After 640 GB that is 10 TB.

**Fix.** A measurement holds back at most 45 s of its own rate. That lasts 90 s on a node that only receives, and 45 s on one that relays.

**Test.** `a_long_load_from_slow_storage_holds_a_prefetch_back_no_longer_than_a_short_one`.

**Cost.** A prefetch that lasts that long takes a serving node's whole link for 2 s each time, where a large model's load used to spare it that: see [P4b](P4b-prefetch-measures-at-full-speed.md).
