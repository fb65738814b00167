# N2. A part waits for another's transfer
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** 1 MiB took 26 s beside 100 MiB, and 0.3 s alone. Behind a file that answers 503, it never starts.

**Cause.** `Session::restock` gives the node the union of its parts, and the lowest chunks come first.

**Fix.** None has been built.

**Test.** `a_small_part_does_not_wait_for_a_large_one`, expected to fail.
