# R8a. A lender that was always slow was given up because one of many probes was lost
Status: fixed

**How it showed.** In the outside check's `calm-uneven`, a lender at 25 kB/s read a chunk, and its rack read it again with no proof logged.
**Cause.** It was probed every 2 s, and each probe brought ballast before it could refuse: at least a third of its link. Sooner or later one call lost its packets, and that counted as a fall.
**Fix.** A lender that has never delivered gets ballast only once it has been heard on that line, and has not refused. No silence on that line condemns it before then. Ballast too small to show anything is not sent (`member/probe.rs`).
**Test.** `testing/sim/tests/sim/slow_links.rs::a_lender_that_was_always_slow_is_not_drowned_in_ballast`, which fails without the fix.
**Cost.** A call through a queue of 4 s is lost too, so such a lender is now given up only on its own word or its planner's, unless it is [known to be fast](P6e-fast-lender-behind-a-deep-queue.md). In the simulator, with chunks of 4 MiB, that took 5 to 21 s where the probe took 5 to 9 ([P6](P6-collapsed-loader.md)).

**Review.** Its test fails with the old probe. No proof was false in 864 simulated runs with a lender at 6% to 20%. The cost was 12 more of the 648 collapses over 10 s, of which [P6e](P6e-fast-lender-behind-a-deep-queue.md) wins back 5.
The fix stays, since the old probe broke promise 5 with nothing failed.
