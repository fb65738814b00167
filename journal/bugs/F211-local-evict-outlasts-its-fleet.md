# F211. An old local `evict` keeps a node out of its new fleet's declaration
Status: fixed

**Found by** a separate test of the fixes to 0.4.0. A node that had evicted a version was moved to a fleet that declares it, and never staged it.

**Cause.** A local `evict` ends the rollouts below a number. That of the old fleet was compared with the new one's.

**Fix.** The number is dropped when the node reviews another fleet's record.

**Test.** `wanted::tests::a_local_eviction_ends_no_rollout_of_the_nodes_next_fleet`.

**Cost.** A node that returns to its first fleet may stage the version again.
