# F5b. `evict --fleet` passes over a forgotten node that has returned
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** It exited with 0 past a stopped node, which had returned on 55530738, or with a clock that was no longer fast.

**Cause.** The new life was not later than the one that `forget` had ended, so an agent of another domain ended it again.

**Fix.** A registration begins after the stored life, whatever the date. A node that is on the roster beside an ended life has begun the next.

**Test.** `a_forgotten_node_counts_again_though_it_returns_with_a_slower_clock_or_on_55530738`.

**Cost.** One more read of one key at each registration.
