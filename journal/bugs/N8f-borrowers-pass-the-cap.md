# N8f. Denied parts passed `--max-storage-rate` several times over
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Six of them, with one reader, read 3.9 to 6.4 MB/s under a cap of 1. [The canvass](../canvass.md) brought this in.

**Cause.** Each that had waited 20 s for its turn borrowed with no grant, at one reader's share, on top of the permits.

**Fix.** A fifth of the cap is divided among all the agents that may be doing so (`Load::cost_unbidden`). The same loads now read 0.9 to 1.3 MB/s in each 10 s.
Each still gets a chunk every 40 s, for promise 4. That, and the fifth, are counted under [P7d](P7d-first-chunks-beyond-the-cap.md).

**Test.** `testing/sim/tests/sim/parts.rs::denied_parts_that_wait_their_turn_keep_near_the_cap`.

**Cost.** Under a cap, a load for which no planner finds a lender is slow: it may get only a fortieth of the cap. At first it got far less ([N8i](N8i-idle-agents-slow-a-borrower.md)).
