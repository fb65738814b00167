# N403. A rack with slow storage held up healthy racks once the hedges were spent
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Six nodes read storage at 100 kB/s, and another rack at 10 MB/s. That rack needs 8 s by itself, and took 42.

**Cause.** The six had begun more chunks than the budget for hedges has, and none of them outpaced another.

**Fix.** A hedge is [priced by what the late read can have brought](../pricing-hedges.md). In the simulator the healthy rack takes 7.2 s, and 1.09 copies are read, of the 1.2 allowed.

**Test.** `more_slow_readers_than_the_budget_has_chunks_hold_up_no_other_rack`, in `testing/sim/tests/sim/slow_readers.rs`.
