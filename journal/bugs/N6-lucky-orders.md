# N6. Some orders of messages stall a load or read storage twice
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** In the simulator, `roomy` 1022007 goes a minute without a chunk in 24 orders of 100, and `tenth` 5004847 reads what peers hold in 33. A collapsed holder delays its mate by 14 s in 2 rounds of 32. A link at 6% is falsely proven fallen in 5.

**Cause.** They came with 3d2909a1, 727d1f29 and, the last two, 0e01b3bf. [A patch](../sending-link.patch) mends the last, but its other effects are untested.

**Fix.** None has been built.

**Test.** `a_slow_holder_leaves_no_load_a_minute_without_a_chunk`, expected to fail.
