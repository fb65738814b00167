# F301. A returning node evicts a version before it takes the pin that it missed
Status: fixed

**Found by** a separate test by a model, at the limits.

**How it showed.** A `run` waited for a stopped agent. It was admitted while the agent caught up, and evicted a version that `pin --fleet` had promised to keep.

**Cause.** Only rollouts and fleet evictions waited for the pins.

**Fix.** After a start, a load that might evict waits until the missed pins are in place. It waits at most 1 s for the record, and 15 s for the pins. A load of what is in memory, one from disk into empty memory, and one on an empty node never wait.

**Test.** `a_node_that_returns_pins_before_a_waiting_reader_can_evict`.

**Cost.** Up to 1 s after a start with no registry. A registry that is later than that can still lose the race, since no load may depend on it. [F402](F402-paused-node-evicts-before-it-pins.md) is the same after a pause.
