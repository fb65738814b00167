# P12e. One crawling member keeps a domain that is cut off from going alone
Status: fixed

**How it showed.** In the simulator, a rack of three could open no connection to the other rack, and one of its links had fallen to a 160th or less. Its healthy nodes then took 95 to 345 s in 41 of 62 cases.
With [R7d](R7d-own-chunks-fill-the-uplink.md) undone they take 12 to 30 s, so that fix caused this. A rack that is cut off both ways, mute, or accepts no calls was not affected. It was not tried on real agents.
**Cause.** A planner begins its wait anew while any member has a slow fetch (`plan/domain.rs`). That includes a fetch from a mate, which crosses no uplink, and a fallen link nearly always has one.
**Fix.** Fetches from mates no longer count. Those waits are now under 40 s, and R7d's fleet passes in 60 orders of messages.
**Test.** `testing/sim/tests/sim/stalls.rs::a_domain_that_is_cut_off_goes_alone_though_a_member_crawls`, which fails without the fix.
**Cost.** None.

**Review.** The change was read, and the tests of the chain and the simulator were run. No relative was tried: a member whose slow fetch comes from outside still makes its planner wait.
