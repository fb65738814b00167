# P7c. With `--cross-domain false`, each domain took the whole of `--max-storage-rate`
Status: fixed

**How it showed.** Five racks read 9.0 MB/s under a cap of 2 MB/s.
**Found by.** A tester of the fleet, on real processes.
**Cause.** Each domain's planner then plans as if it were the whole fleet.
**Fix.** The rate is divided by the number of domains that the agent knows (`crates/relay/src/session/budget.rs`). The same racks read 2.0 MB/s.
**Test.** `crates/cli/tests/cluster/caps.rs::domains_that_do_not_feed_each_other_share_the_cap_on_storage`, which fails without the fix.
**Cost.** A domain that loads alone gets only its share. Most agents know only the council's twenty domains: see [P7e](P7e-a-reader-for-each-version.md).
**Review,** by a tester. On real processes, five racks read 2.0 MB/s under a cap of 2. The review found two regressions from the smaller share: one of twelve domains, loading alone under 600 kB/s, waited 84 s for each chunk, and a denied loader in one of eight domains under 2 MB/s exited with 65 although its mates could read. The second fault was there before, under lower caps.
