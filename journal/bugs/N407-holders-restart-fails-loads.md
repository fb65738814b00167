# N407. A short restart of the only holder failed the loads that it fed through a mate
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** A version's files had gone from the store, and its only holder was restarted for 3 s. The mate that fetched from it waited. The two behind that one exited with 65 after 4.7 s, in 9 loads of 9.

**Cause.** An agent that is told to stop leaves the registry, so the coordinator waits for nobody. [N8c](N8c-lender-restarts.md)'s fix waits only for a node's own suppliers.

**Fix.** For 15 s after its last chunk, a node whose supplier has gone tells its leader that a slow read is under way, which holds up the inquiry for all.
A peer counts as a supplier from the first fetch, even if that is broken off. Without that, 1 load of 3 still failed, since no chunk had landed yet. With it, none did.

**Cost.** A hopeless load fails up to 15 s later if a supplier of any node has stopped.

**Test.** `loads_that_a_mate_feeds_wait_for_the_only_holder_to_restart`, in `testing/sim/tests/sim/absent_helpers.rs`.
