# F401. A load just before a stop outlasts a later eviction
Status: fixed

**Found by** an outside checker, which saw a node that had missed 261 evictions keep a copy. The number was a false trail.

**How it showed.** A node's path to etcd healed. It loaded a version and was stopped, before it had registered again. `evict --fleet` came later, and the node kept the copy on its return.

**Cause.** A load comes before later orders only once the node has read the record after it. A stopping agent tried that only if it was registered.

**Fix.** It always tries, for up to 1 s. `status` now names up to 16 versions that were kept in such a dispute, where it named one.

**Test.** `a_load_just_before_a_stop_does_not_outlast_a_later_eviction`.

**Cost.** With the registry down, an agent that has served a load stops up to 1 s later.

A node that loses its power before it can read the record still keeps the copy, and `status` says so. Only clocks could order the two. The checker's other breach, in `orders`, was that.
