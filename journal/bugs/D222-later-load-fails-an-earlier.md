# D222. A load that cannot fit fails an earlier one that does
Status: open

**Found by** a separate test of 0.4.0.

**How it showed.** The tmpfs was smaller than the tier's cap. Two loads shared it until both ran out, and the first failed in 9 of 13 tries.

**Cause.** `make_real_room` lets a load write though it has found no room for it.

**Tried, and undone.** A load that found room was marked, and one that found none queued while a marked load was writing.
But the sums count chunks in flight twice. So on a tmpfs as large as the cap, a version that fitted exited with 75, or waited behind a hung store, in 4 of 7 runs.
And the mark was on the copy, so a reader inherited what a prefetch had earned, and still failed the earlier load in 3 of 8 runs.
A fix needs exact sums, and a mark on the load.

**Test.** `test_a_load_that_lacks_real_room_queues_behind_one_that_has_it`, which is expected to fail.
