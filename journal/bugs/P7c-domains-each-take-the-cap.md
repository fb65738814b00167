# P7c. With `--cross-domain false`, each domain takes the whole of `--max-storage-rate`
Status: fixed

The last section has the fix. The rest is from before it.

**How it showed.** Five racks read 9.0 MB/s under a cap of 2 MB/s.
**Found by.** A separate review of the fleet, on real processes.
**Cause.** Each domain's planner then plans as if it were the whole fleet.
**Fix.** None. An attempt divided the rate by the number of domains, and the same racks read 2.0 MB/s. It was undone after the review below, since a load that stalls is worse than a cap that is passed.
Such domains cannot know whether the others are reading. An operator can divide the cap by hand.
**Test.** `crates/cli/tests/cluster/caps.rs::domains_that_do_not_feed_each_other_share_the_cap_on_storage`, which is expected to fail.
`a_domain_that_loads_alone_has_the_whole_cap_on_storage` fails with the attempt.
**Cost.** None.
**Review,** by a separate review, of the attempt. On real processes, five racks read 2.0 MB/s under a cap of 2. The review found two regressions from the smaller share: one of twelve domains, loading alone under 600 kB/s, waited 84 s for each chunk, and a denied loader in one of eight domains under 2 MB/s exited with 65 although its mates could read. The second fault was there before, under lower caps: see [P8e](P8e-lender-held-back-by-the-cap.md).

**Second fix.** Such domains can know after all. While one has something to read, its planner keeps a connection to the fleet's senior, which tells it four times a second how many do (`crates/relay/src/peers/shared_cap.rs`).
It divides the rate by that. So a domain that loads alone keeps the whole cap, which the first attempt broke. Both tests pass.
Until the first answer it [takes only a share](P7g-cap-before-the-count.md). With no first answer for 5 s, or no further one for 15, or from a senior of an earlier build, a domain takes the whole cap, which is [P7f](P7f-each-planner-takes-the-cap.md).
Whoever had divided the cap by hand must undo that. Many domains under a very low cap now wait long for each chunk, as the cap demands.
