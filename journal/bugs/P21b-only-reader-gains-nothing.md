# P21b. A load that storage refuses fails if the only other reader gains nothing for 10 s
Status: fixed

**How it showed.** Storage refused one node, and gave its mate 503s for the last file for 16 s. The refused load exited with 65, though the source was sound.
It can also happen beside a very slow reader that gets 503s for one file. Both are older than the fix to P21.
**Found by.** A separate review of [P21](P21-bad-source-retried-by-others.md), on real processes.
**Cause.** `PATIENCE` in `crates/chain/src/plan/grants/inquiry.rs` gives up after 10 s in which the fleet gains no chunk and every loader's reads fail.
It does not tell a reader with passing errors from one that will never reach storage.
**Fix.** A loader that is asked to check a chunk, and whose storage gave it another in the last 35 s, says that it is still reading (`may_pass_check` in `member/head.rs`). So the refused load waits 45 s.
It says so for one second in four. At first it did all the time, which stopped lenders' turns: a load that a later lender could serve took 35 s, where it had taken 4.
After that it fails, since no node has been able to read the chunk. A loader that has read nothing of the version still gets 10 s: it looks like one with no route to storage.
**Test.** `testing/sim/tests/sim/storage_views.rs::a_denied_host_waits_for_the_only_reader_although_that_gains_nothing_for_a_while`, which fails without the fix.
`lenders.rs::lenders_take_turns_while_a_reader_that_has_lost_its_storage_is_waited_for` fails with its first form.
On real processes, both loads now finish through 20 and 30 s of 503s, and a missing file still fails them in 3 s.
**Cost.** A load of a bad source fails after 45 to 55 s, and not 10 to 20, if another loader has just lost its storage for good. That happened in 2 of 5,475 seeds. A lender's turn may last a second longer. Four or more such loaders, out of step, can still stop the turns for up to 35 s.
A first draft waited 70 s, which broke the minute that `a_denied_host_does_not_wait_for_ever_on_one_that_cannot_reach_storage` allows.
**Review,** by a separate review. On real processes, a refused load now finishes through 20 and 30 s of 503s on the only reader, where it failed after 11 s, and a missing file still fails it in 3 s. A missing file beside a mate that gets 503s for it fails after 45 s, against 12. Since lenders' turns stand still meanwhile, a load that only a later lender can serve takes 35 s where it took 4, in 6 of 6 runs.
**Review,** by a separate review. Of the second form: on real agents, the load that only a later lender can serve takes 4 s again (2 of 2; 35 s with the first form). Refused loads still finish through 20 and 30 s of 503s on the only readers, and hopeless ones fail after 44 to 46 s, as with the first form, also beside retries or an absent seat.

**What it left.** Failing after 45 s in which no node could read the chunk keeps promise 12, and turns that stop for 35 s keep promise 4. A helper that returns only later is [P9c](P9c-given-up-before-all-have-answered.md).
