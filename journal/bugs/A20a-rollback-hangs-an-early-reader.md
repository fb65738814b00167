# A20a. A rollback to 55530738 hangs an early reader whose copy once had a part
Status: open

**Found by.** A separate test of upgrades and operators' tools, by a model.

**How it showed.** A reader of a part had come and gone, and `run --early` of the whole version was loading as the agent went back. `run` said that the weights had followed, and its command stayed in `open`.

**Cause.** As in [A20](A20-rollback-hides-a-part.md), the copy's record is hidden until it is whole. 55530738 loads a second copy, and nobody feeds the first one's gate.

**Fix.** None was built. The record could be named `record` once a whole load is admitted. But it must be hidden again if that load is cancelled, or 0.2.0 would complete the copy at any cost in memory.

**Test.** `a_copy_that_loads_whole_after_a_part_has_its_record_where_55530738_looks`, which is expected to fail.

**Cost.** None.
