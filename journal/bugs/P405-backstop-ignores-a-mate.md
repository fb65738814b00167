# P405. A starved load went on reading storage, though its rack peer had the chunk
Status: fixed

**Found by** the simulator: `roomy` 1108647, once messages had changed.

**How it showed.** Behind a swamped uplink, a node began to read its last chunk unbidden at 39 s. A rack peer had that chunk a second later. At 65 s the read was still under way.

**Cause.** A late read is replaced by a peer's offer, but not while the backstop is due, which would begin it again.

**Fix.** The backstop stands aside for 3 s, once between two chunks. A peer that offers and does not deliver thus costs one read.

**Test.** That seed, in `testing/sim/tests/sim/seeds.rs::seeds_that_once_stalled_or_failed_a_load_pass`.
