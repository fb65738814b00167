# P24. A plain `run` waited for all of a prefetch's copying between the memory tiers
Status: fixed

In 0.3.0 [a copy never moves](../copies-never-move.md). A plain reader takes the whole copy in RAM during a promotion, and passes a load that waits for a demotion and can use only the accelerator. Both tests pass. What follows is from before that.

**How it showed.** 1.3 GB was whole in RAM, and a prefetch had begun to move it up. `ls` said "ready", but `run` waited for the copy. A reader of another version, which fitted in free memory, likewise waited for a demotion.

**Found by.** A separate review of the cache, on real processes. The second case by reading.

**Cause.** The budget of 1 GiB held only for copying that the reader itself began.

**Fix.** Beside another version's larger move, a plain reader takes room that is free.

**Test.** In `crates/cache/src/tests/big_moves.rs`: `a_reader_that_fits_does_not_wait_for_a_prefetchs_demotion` fails without the fix.

**Cost.** A reader still waits if something must be evicted for it, or if its own version is spread and [is moving up](L14a-version-evicted-for-itself.md): that is [P24a](P24a-evicting-reader-waits-for-a-move.md).

**Still open.** A reader waits for its own version's promotion. It also waits for a demotion that `run --tier accel` began, since that reader is ahead of it in the queue, and must not lose the room that it is making.
`a_reader_is_served_from_ram_while_a_prefetch_promotes_its_version` and `nor_for_a_demotion_that_a_reader_has_begun` are expected to fail.

**Tried, and undone.** Past the budget, a plain reader was given the copy in RAM during a promotion. The review below is of that. It could move the path back there under a `--tier accel` reader, and a pinned version
then lost its copy in the accelerator, which is worse than a wait. [H20e](H20e-plain-reader-takes-the-path-back.md) would have to be fixed first.

**Review,** by a separate review. Plain and early readers in a loop beside a prefetch's move of 1.1 GB, pinned or not and with kills, were all served within 1 s in 14 rounds. A reader that is given the RAM copy can now move the path back there under a `--tier accel` reader, if that started early or the plain one has a slow `--with`. A reader of another version still waits for a long demotion that `run --tier accel` began.

**Review,** by a separate review. By reading, the test of a reader during a promotion keeps its other checks, and expects only the undone part to fail.
