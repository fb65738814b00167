# R16a. With hundreds of versions loading at once, a busy planner is taken for faulty, and chunks are read twice
Status: open

**How it showed.** Six nodes each loaded 300 small versions at once, beside 300 cached ones. The senior agent's thread was busy for three quarters of the time, and peers went on without it.
They read 95 to 129 MB for 60, mostly on a busy machine. All loads ended well. It did not show with 200, or on empty caches.

**Found by.** A separate review of the core, on real processes.

**Cause.** Only partly traced. One agent plans every version, on one thread, and each admission there looks at every cached version. By reading, requests for chunks then wait long enough to count as errors.

**Fix.** [R16](R16-refresh-is-quadratic.md) removed the quadratic part. The rest needs a ledger that keeps its totals and its order of eviction, or planners that share the versions out. Neither was tried.

**Test.** `crates/cache/src/tests/polling.rs::a_load_costs_the_thread_no_more_beside_many_versions` is expected to fail. It shows the cost of an admission, and not the second reads, which depend on the machine.
[The index](../one-control-plane.md) has ended the cost of planning on agents that have nothing to do with a version.
