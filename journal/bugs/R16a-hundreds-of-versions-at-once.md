# R16a. With hundreds of versions loading at once, a busy planner is taken for faulty, and chunks are read twice
Status: open

**How it showed.** Six nodes each loaded 300 small versions at once, beside 300 cached ones. The senior agent's thread was busy for three quarters of the time, and peers went on without it.
They read 95 to 129 MB for 60, mostly on a busy machine. All loads ended well. It did not show with 200, or on empty caches.

**Found by.** A separate review of the core, on real processes.

**Cause.** Only partly traced. One agent plans every version, on one thread, and each admission there looks at every cached version. By reading, requests for chunks then wait long enough to count as errors.

**Fix.** [R16](R16-refresh-is-quadratic.md) removed the quadratic part. Since [D301](D301-each-load-visits-every-version.md), a load that fits the free room ranks no victims and reads no other version's files, but it still goes through all the copies in memory.
On a full node it does both. After each burst of loads, the node also lists its versions for the fleet's orders, and rewrites its note of them. The rest needs a ledger that keeps its totals and its order of eviction, or planners that share the versions out. Neither was tried.

**Test.** `crates/cache/src/tests/polling.rs::a_load_costs_the_thread_no_more_beside_many_versions` is expected to fail. It shows the cost of an admission, and not the second reads, which depend on the machine.
[The index](../one-control-plane.md) has ended the cost of planning on agents that have nothing to do with a version.

**Measured before D301:** the most that a short cut for loads that fit could gain. The test's admission was timed in a debug build with whole steps left out.

| left out | beside 50 versions | beside 1,600 |
| --- | --: | --: |
| nothing | 1.46 ms | 43.7 ms |
| ranking the victims | 0.42 ms | 5.4 ms |
| that, and the ledger's refresh | 0.14 ms | 3.0 ms |

Ranking only when room is short would gain a factor of eight at best, and nothing on a full node. Even with both gone the cost grows twentyfold, since the ledger sums its charges and finds copies by going through them all.
So the fix needs totals and indexes that every change keeps right, in the code that guards the caps.
