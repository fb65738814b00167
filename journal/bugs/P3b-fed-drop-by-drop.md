# P3b. A member can keep a load from its storage by feeding it drop by drop
Status: open

**How it showed.** In a test of the state machine, a planner granted one chunk every 20 s, and the load went at that pace. By reading, an upstream that the planner names can do the same.
**Cause.** Every chunk that lands sets the backstop's clock back.
**Why it is open.** A loader cannot tell that from a slow link, or a slow store far up its chain, and promise 5 forbids it to read storage for those. It takes the cluster's secret.
**Tried.** Each chunk set the clock back by only 0.1 s. This test then passed, but the simulator broke promise 5 after 325 s, in an honest rack with slow links and in one with slow storage.
Both are now a test in `testing/sim/tests/sim/slow_links.rs`. A member can send exactly what those racks do, so any least pace would break that promise.
The load ends as usual once that member has gone, and `status` names its planner and upstreams.
**Test.** `crates/chain/tests/stalling_planner.rs::a_planner_that_grants_a_chunk_now_and_then_does_not_set_the_pace`, which is expected to fail.
