# F22. A disk that hangs at the start fails its rollouts for good
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** `status` said that they could never fit, even once the disk was back with their copies.

**Cause.** A disk that is off has a cap of 0, and an agent tries each rollout once.

**Fix.** Such a rollout fails with the disk's own trouble, and is tried again once that is over.

**Test.** `a_rollout_is_staged_once_a_disk_that_hung_at_the_start_is_back`.

**Cost.** None.
