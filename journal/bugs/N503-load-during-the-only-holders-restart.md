# N503. A load that begins while the only holder restarts fails at once
Status: open

**Found by** a separate test of the core, by a model. 0.4.0 has it too.

**How it shows.** A version's files had gone from the store, and its only holder was away for 3 s. A load that began meanwhile exited with 65 after 1.6 s, in 6 runs of 6. A holder that is paused for as long is waited for.

**Cause.** [N407](N407-holders-restart-fails-loads.md)'s fix waits only for a node that has already supplied the load. One whose port refuses counts as present and empty, and nobody knows what it held.

**Not tried.** A hopeless load could wait for every agent that has lately stopped. But in a large fleet some always has, and each mistyped digest would then take that long to fail.

**Test.** `a_load_that_begins_while_the_only_holder_restarts_waits_for_it`, in `testing/sim/tests/sim/absent_helpers.rs`, is expected to fail.
