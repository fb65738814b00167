# D5c. After a restore by plain `tar`, the agent evicts the restored copies
Status: open

**Found by** a separate test of the operator's tools, by a model.

**How it showed.** A disk tier with one part lost all its copies at the start, a staged one too. With a pin it stayed at 222% of its cap.

**Cause.** Parts and coded copies are sparse files, and plain `tar` fills their holes. The agent charges the blocks.

**Tried.** Nothing but the manual, which now says `tar --sparse`. The agent could punch the holes again as it takes a copy up. For a coded copy
that takes a read of every chunk's length before the start can end.

**Test.** `a_part_on_disk_survives_a_restore_that_fills_its_holes`, which is expected to fail.
