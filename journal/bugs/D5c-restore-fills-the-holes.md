# D5c. After a restore by plain `tar`, the agent evicts the restored copies
Status: fixed

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** A disk tier with one part lost all its copies at the start, a staged one too. With a pin it stayed at 222% of its cap.

**Cause.** Parts and coded copies are sparse files, and plain `tar` fills their holes. The agent charges the blocks.

**Fix.** The agent punches the holes again as it takes up a copy that has none, and that no agent has synced: those of unmarked chunks, and those after codings (`recovery/sparse.rs`).
At a start, or with a new folder, it did so only if the copies would pass the cap, until [D5h](D5h-restored-part-goes-at-the-next-load.md).

**Test.** `a_part_on_disk_survives_a_restore_that_fills_its_holes`, and `coded_copies_survive_a_restore_that_fills_their_holes` for all three ways of restoring.

**Cost.** Such a start takes one small read for each chunk, 160,000 for 640 GB. That was not timed.
