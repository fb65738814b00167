# D3a. A rollout deleted an earlier one's part, though both fitted
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** On a disk of 25 MB, a staged part of 4 MiB lay beside 15 MiB that a reader had left. A rollout of 10 MiB deleted both.

**Cause.** Copies on disk were never trimmed. In memory too, a later rollout took all of a copy that it was allowed to take.

**Fix.** A rollout first tries to fit by trimming around all other rollouts' parts. On disk a trim clears the files' marks, syncs them, and punches holes. No load into memory waits for it.
If the file system cannot punch holes, the whole copy goes, as before.

**Test.** `a_rollout_takes_the_idle_files_beside_an_earlier_ones_part_and_leaves_that`.

**Cost.** Backups and prefetches get no new room on disk during a trim.
