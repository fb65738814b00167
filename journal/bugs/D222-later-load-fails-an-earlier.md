# D222. A load that could not fit failed an earlier one that did
Status: fixed

**Found by** a separate test of 0.4.0.

**How it showed.** The tmpfs was smaller than the tier's cap. Two loads shared it until both ran out, and the first failed in 9 of 13 tries.

**Cause.** `make_real_room` let a load write though it had found no room for it.

**Fix.** A load that finds room is marked. One that finds none queues while any marked load is writing, or exits with 75 under `--no-wait`.
A set is judged as a whole, so it never waits for itself, and a reader never waits for a prefetch. Loads that are queued or doomed keep no room from others.
With nobody ahead, a load still tries. Refusing it was rejected, since the sums count chunks in flight twice, and [memory may come back late](D5i-waiting-load-keeps-the-tier-full.md).

**Test.** `test_a_load_that_lacks_real_room_queues_behind_one_that_has_it`, which fails without the fix, and `test_neither_a_stalled_prefetch_nor_its_own_set_holds_a_reader_up`.

**Cost.** Two loads that only just fit may run one after the other. A load that starts beside a doomed one may have to wait for that to give its memory back.
