# D405. A reader that waited for real room preempted a rollout for ever
Status: fixed

**Found by** a separate test of the fix of [D222](D222-later-load-fails-an-earlier.md), which bred it, by a model. No release has it.

**How it showed.** In a tmpfs of 100 MB under a cap of 200, a server had 60, and a reader of 60 waited for it. A rollout of 20 was preempted every 3 s, and with reads of 5 s was never staged.

**Cause.** The reader preempted any prefetch, without asking whether that would let it in.

**Fix.** It does so only if the prefetches that would yield to it have all the room that it lacks. A load that is larger than the file system is refused, instead of waiting for them.

**Test.** `test_a_reader_that_waits_for_a_lease_leaves_a_prefetch_its_real_room`.

**Cost.** None.
