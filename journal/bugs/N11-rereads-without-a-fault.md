# N11. Chunks are read twice with no fault
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** Nodes that rebooted onto links 25 times slower read 12% again, and scattered parts 0.2%.

**Cause.** A recalled peak rate makes the slower link look fallen. The case of parts is not traced.

**Fix.** None has been built.

**Test.** `links_that_were_swapped_for_slower_ones_between_loads_are_no_failure`, expected to fail: it reads 1.17 copies. The case of parts has none.
