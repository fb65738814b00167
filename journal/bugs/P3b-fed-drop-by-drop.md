# P3b. A member can keep a load from its storage by feeding it drop by drop
Status: open

**How it showed.** In a test of the state machine, a planner granted one chunk every 20 s, and the load went at that pace. By reading, an upstream that the planner names can do the same.
**Cause.** Every chunk that lands sets the backstop's clock back.
**Why it is open.** A loader cannot tell that from a slow link, or a slow store far up its chain, and promise 5 forbids it to read storage for those. No fix was tried. It takes the cluster's secret.
The load ends as usual once that member has gone, and `status` names its planner and upstreams.
**Test.** `crates/chain/tests/stalling_planner.rs::a_planner_that_grants_a_chunk_now_and_then_does_not_set_the_pace`, which is expected to fail.
