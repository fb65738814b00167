# D6b. The rollout of a whole version waited for that of its own part
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** It waited for room that its own version held, "staged by a later rollout". 55530738 was right.
Apart from that, a rollout of only empty files to disk was called evicted.

**Cause.** The cache ranks parts, but the agent told it only versions. So a load had the rank of its version's oldest rollout.
A part with no chunks leaves no copy on disk.

**Fix.** The agent gives each rollout's part, before its load asks for room. A part with no chunks counts as held.

**Test.** `the_rollout_of_a_whole_version_does_not_wait_for_that_of_its_part` and `a_part_of_only_empty_files_is_staged_on_disk`.

**Cost.** None.
