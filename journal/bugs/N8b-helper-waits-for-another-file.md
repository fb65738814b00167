# N8b. A denied part failed beside a whole load that waited for another file
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** It exited with 77 after 47 to 66 s, though its mate could read that part. The mate was loading everything, and another file gave 503.

**Cause.** In [the canvass](../canvass.md), an agent refused any chunk that it wanted itself, even one that it would never get to.

**Fix.** It refuses such a chunk only while it is fetching it, or for a minute after storage has refused it (`session/refusals.rs`). The load now takes 22 s.

**Test.** `testing/sim/tests/sim/parts.rs::a_denied_part_is_fed_by_a_whole_load_that_waits_for_other_chunks` has the simulator's copy of the rule, and the test in `refusals.rs` the agent's.
