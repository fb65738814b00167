# P9a. A node that is denied storage gives up on a peer that takes minutes over one chunk
Status: fixed

**How it showed.** In the simulator, with ten minutes for a chunk, the denied node's load failed after 298 s while its mate was still reading.

**Cause.** The backstop of P1, which only a chunk sets back. A manifest has 45 s in the same way.

**Fix.** A node reports a read of storage that has lasted 15 s with no failure, or 10 s for a manifest. While there is one, and some node blames
its storage, the fleet's planner says `Wait` every second, and no clock fails a load for 20 s after that. The backstop's clock is not touched,
and the load goes on trying its own storage, so promise 4 does not depend on the planner. A read that stalls fails, and ends the wait.

**Test.** `testing/sim/tests/sim/storage_views.rs::a_host_whose_storage_fails_it_waits_for_one_that_takes_ten_minutes_over_a_chunk`, which failed before the fix.

**Cost.** One message in protocol 8. A planner or peer that lies can keep a denied load waiting, as it already could by sending a chunk slowly.

**Review.** Only read. Its test keeps the old case, and adds one.
