# P8e. A load was given up while its lenders only waited for `--max-storage-rate`
Status: fixed

**How it showed.** Under a cap of 300 kB/s, a denied loader exited with 65 although two idle nodes were supplying it.
**Found by.** A separate review of [P7c](P7c-domains-each-take-the-cap.md), on real processes.
**Cause.** While the cap holds a lender back, nothing is in flight. The planner took 10 s of that to mean that nobody could read.
**Fix.** A lender that is held back, and whose last read has not failed, counts as reading. It keeps its turn, and the wait before giving up does not run.
**Test.** `testing/sim/tests/sim/lenders.rs::lenders_that_wait_for_the_cap_keep_their_turns`, which fails without the fix.
**Cost.** Under a low cap, a load with one bad chunk may fail only once its lenders have paid for the good ones.
**Review,** by a separate review. On real processes, a denied loader under a cap of 300 kB/s was served twice in 70 s, within the cap. A load with one bad chunk beside twelve idle nodes failed after 68 s where it took 23 under 1 MB/s, and after 30 s where it took 17 under 2 MB/s. That did not grow from 160 to 400 MB, and there was no delay at 4 MB/s or more.
