# N405. A slow reader that wanted one file more than its mates was never cancelled
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Two nodes wanted the weights, and a third, which read storage at a 200th of their rate, wanted a README too. The two took 84 s, and 8 if all wanted everything.

**Cause.** A reader was outpaced only by one whose part covered its own.

**Fix.** It is enough that the quicker one wants some of what the slow one has been granted. In the simulator the two take 3.5 s, from 85.

**Cost.** A read of a chunk that only the slow node wants may be cancelled with the others, once.

**Test.** `a_slow_reader_that_wants_more_than_its_mates_holds_up_nobody`, in `testing/sim/tests/sim/slow_readers.rs`.
