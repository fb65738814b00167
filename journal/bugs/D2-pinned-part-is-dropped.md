# D2. A pinned part is dropped, in four ways
Status: fixed

**Found by** a separate test of one node, and a check of a record of requests, by a model.

**How it showed.** It went with another part's failed load, after `chmod` and a restart, at a restart beside a second part, and from the accelerator once RAM had more of its version.

**Cause.** In that order: a failed write condemned the whole copy. The agent met its own immutable flag as it restored the mode, which counted as such a write.
A restart took any two unfinished copies for a broken rise. Any copy with more chunks replaced another, whatever its tier.

**Fix.** A load that runs out of memory gives back only the files that it began, and a pinned copy that cannot be written stays. The agent clears its flag and tries again.
A rise leaves a note, `rising`, and only such a one is resumed. RAM stands in for a part in the accelerator only after a demotion.

**Test.** In `crates/cache/src/tests/needs.rs`: `a_load_that_runs_out_of_memory_gives_back_what_it_took_and_no_more`, `a_pinned_copy_stays_though_it_cannot_be_written`,
`a_restart_moves_no_file_between_copies_of_different_parts` and `a_part_stays_in_the_accelerator_though_ram_has_more`. The clearing of the flag was checked only on a real agent.

**Cost.** A part may lie in both tiers until its room is needed. A rise that an older build left unfinished is not resumed, so its moved files are copied or fetched.
