# A17. `gc` trusted a record of uses that had lost a load
Status: fixed

**Found by** a separate test of upgrades and operators' tools, by a model.

**How it showed.** A version that had just been loaded was freed after an upgrade, a full, emptied or restored `--state-dir`, or a slow clock.

**Cause.** A missing or outdated `uses.json` meant "never used".

**Fix.** An agent adds its record of loads, and counts a copy with no entry as used at its start. A failed write empties the file, which then vouches for nothing earlier. Dates move on with a clock that is set forward. [A17b](A17b-use-lost-without-trace.md) remains.

**Test.** `a_load_counts_if_only_the_record_of_loads_or_a_copy_is_left_of_it`, `a_use_that_could_not_be_written_still_counts_after_a_restart` and `a_use_is_no_older_for_a_clock_that_was_slow`.

**Cost.** A node that restarts with an unwritable record keeps every version for one more grace.
