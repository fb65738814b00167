# P501. Each side of a split domain takes that domain's whole share of `--max-storage-rate`
Status: open

**Found by** a separate test of the core, by a model. 0.4.0 has it too.

**How it shows.** Four agents of one rack could not reach each other, and read 5.0 MB/s under a cap of 2. With one cut off they read 3.0. That breaks promise 20.

**Cause.** [P7f](P7f-each-planner-takes-the-cap.md)'s fix counts the domains in a planner's reach, and its own always as a whole one.

**Tried, and not kept** ([patch](P501-split-domain-passes-the-cap.patch)). Its own counted for the share of its members in reach. The two cases then read at most 1.3 and 1.8 MB/s.
But one node that is cut off from a rack of 16 then gets a sixteenth of what it gets now, and dead members keep their share while the registry is down. That would make [P503](P503-dead-domains-keep-their-share.md), a breach of promise 4, far more common.

**Test.** `crates/cli/tests/cluster/caps.rs::the_sides_of_a_split_domain_share_the_cap_on_storage` is expected to fail.
