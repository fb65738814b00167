# P9a. A node that is denied storage gives up on a peer that takes minutes over one chunk
Status: open

**How it showed.** In the simulator, with ten minutes for a chunk, the denied node's load failed after 298 s while its mate was still reading.

**Cause.** The backstop of P1, which only a chunk sets back. A manifest has 45 s in the same way.

**Fix.** None. Without a limit, a planner or peer that only claims to be reading would hold the load for ever (P3). The load fails with what its
own node saw, and can be started again.

**Test.** `testing/sim/tests/sim/storage_views.rs::a_host_whose_storage_fails_it_waits_for_one_that_takes_ten_minutes_over_a_chunk`, which is expected to fail.

**Cost.** None.

**Review.** Only read, and its test was run.
