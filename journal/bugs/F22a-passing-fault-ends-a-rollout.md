# F22a. A fault of seconds ends a rollout on its node for good
Status: fixed

**Found by** a separate test of the core, by a model.

**How it showed.** The disk was frozen for 8 s, or storage gave 403 for 5 s. Two minutes later the rollout was live, and not staged.

**Cause.** An agent tried each rollout once. [F22](F22-late-disk-fails-its-rollouts.md) made an exception only of a disk that was off from the start.

**Fix.** A failure that says nothing against the version is tried again, after 15 s at first and 30 minutes at most. Three rules keep that harmless:

- The last failure is shown during a retry, so `prefetch` ends as soon as it did.
- `evict` calls the retry off.
- An older rollout may have been staged in the room that the failure left, and is staged only once. So beside one, a retry waits until it fits with nothing evicted.

That last rule at first added up the free room of both memory tiers. A separate test of new fixes, by a model, showed that the cache then evicts from one. Now each tier must be empty, or have room for it all, with a page and 64 KiB to spare for each file.
The same test showed that a rollout whose manifest had been refused was then never tried again beside an older one, since its size was unknown. Its retry now fetches the manifest, and is judged after that
(`test_a_retry_fetches_a_refused_manifest_to_see_whether_it_fits`).

**Test.** `so_is_one_whose_disk_hung_later`, `test_a_rollout_that_storage_refused_is_tried_again_unless_it_was_evicted` and `test_a_retry_takes_no_room_from_an_older_rollout`. The last two also fail without the last two rules.

**Cost.** A lasting failure is met again at each retry, which may evict idle copies as the first attempt did.
