# F2. One plain `run` deletes a copy that was staged on disk, or demotes one in the accelerator
Status: fixed

**Found by** a separate test of the known issues, by a model.

**How it showed.** `prefetch --tier disk` exited with 0. The backup of another version then deleted the copy, and the live rollout did not stage it again.

**Cause.** A first load's backup had a test of need of its own, which did not know of staging. Readers knew nothing of rollouts.

**Fix.** Staging is in [one list of needs](../what-a-node-needs.md), and gives way to no backup. A plain reader takes the accelerator from a rollout only if it has no other room.

**Test.** In `crates/cache/src/tests/needs.rs`: `a_plain_reader_displaces_nothing_that_is_staged_on_disk_or_in_the_accelerator`.

**Cost.** A served version stays off a disk that staged copies fill, for a day or as long as their rollouts last. `status` says so.
