# D307. Ranges cost the agent their square
Status: fixed

**Found by** a separate test of one node at its limits, by a model.

**How it showed.** 2,000, 8,000 and 32,000 ranges of a cached file took 0.06, 0.35 and 3.3 CPU-seconds of the socket's thread.

**Cause.** Each `read` copied and sorted all of the file's ranges.

**Fix.** They are sorted and joined once for a load, and then searched by halves.

**Test.** `it_has_a_range_if_it_has_each_byte` checks the answers. No test counts the cost.
