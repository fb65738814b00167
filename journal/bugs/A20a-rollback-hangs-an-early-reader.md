# A20a. A rollback to 55530738 hangs an early reader whose copy once had a part
Status: fixed

**Found by.** A separate test of upgrades and operators' tools, by a model.

**How it showed.** A reader of a part had come and gone, and `run --early` of the whole version was loading as the agent went back. `run` said that the weights had followed, and its command stayed in `open`.

**Cause.** As in [A20](A20-rollback-hides-a-part.md), the copy's record is hidden until it is whole. 55530738 loads a second copy, and nobody feeds the first one's gate.

**Fix.** The record is named `record` once a load of the whole is admitted, unless a part has a reader, which is [A20b](A20b-rollback-hangs-an-early-reader-beside-a-part.md).
We had feared that 0.2.0 would complete such a copy at any cost if that load were cancelled. The real 0.2.0 left it at 4.2 of 16.8 MB, whether it was idle or pinned. It completes only what is leased, and a part's next reader hides the record again.

**Test.** `a_copy_that_loads_whole_after_a_part_has_its_record_where_55530738_looks`.

**Cost.** None.
