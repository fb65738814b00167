# S402. While the API server was 5 s late, a dead agent stayed for 88 s
Status: fixed

**Found by** a model, on real processes. Promise 202 allows 45 s.

**Cause.** A sweep took two lists in a row and then a rest, or 13 s. Only 5 s of that counted against a heartbeat, as [S302](S302-slow-api-keeps-the-dead.md) had ruled for a server that throttles.

**Fix.** The two lists go together, and sweeps go by the clock. So all the time counts while a round trip takes up to 5 s. One of twelve real agents left after 42.6 s, and in the test it takes 27 to 32.

That test then failed in 12 of 26 runs side by side. When the server turns slow at once, a request that needs a new connection outlasts the sweeper's patience, and that ended its session and all that it had seen.
A sweep is now tried twice, and a pulse that timed out counts if the watch shows one. None of 44 such runs then failed, and the worst took 42 s.

**Test.** `crates/registry/tests/registry/late.rs::a_dead_agent_leaves_within_45_seconds_while_the_api_server_is_five_seconds_late`.

**Left.** The delay still adds to the wait. If the dead agent was the sweeper, or the server is later still, it can pass 45 s.
