# P7c. With `--cross-domain false`, each domain takes the whole of `--max-storage-rate`
Status: open

**How it showed.** Five racks read 9.0 MB/s under a cap of 2 MB/s.
**Found by.** A separate review of the fleet, on real processes.
**Cause.** Each domain's planner then plans as if it were the whole fleet.
**Fix.** None. An attempt divided the rate by the number of domains, and the same racks read 2.0 MB/s. It was undone after the review below, since a load that stalls is worse than a cap that is passed.
Such domains cannot know whether the others are reading. An operator can divide the cap by hand.
**Test.** `crates/cli/tests/cluster/caps.rs::domains_that_do_not_feed_each_other_share_the_cap_on_storage`, which is expected to fail.
`a_domain_that_loads_alone_has_the_whole_cap_on_storage` fails with the attempt.
**Cost.** None.
**Review,** by a separate review, of the attempt. On real processes, five racks read 2.0 MB/s under a cap of 2. The review found two regressions from the smaller share: one of twelve domains, loading alone under 600 kB/s, waited 84 s for each chunk, and a denied loader in one of eight domains under 2 MB/s exited with 65 although its mates could read. The second fault was there before, under lower caps: see [P8e](P8e-lender-held-back-by-the-cap.md).
