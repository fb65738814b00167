# N3. With parts, one cut link stalls a load for minutes
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** A load of 4 s took 284.

**Cause.** A slice counts as held although its only holder is out of reach, and an upstream for another slice gives hope.

**Fix.** None has been built.

**Test.** `one_cut_link_strands_no_part`, expected to fail.
