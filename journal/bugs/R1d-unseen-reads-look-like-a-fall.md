# R1d. A lender took the reads that it cannot see arrive for a fall
Status: fixed

**How it showed.** In `tenth` 20006331, a node at a tenth was loading two versions and lending to a third. It said that it had fallen, and its borrower read a chunk again.
**Cause.** Lent reads took most of its link, and only the rest was counted. Its meter excused that, but the test of a crawl behind its own queue did not ask the meter.
**Fix.** Little coming in counts in that test only while the meter says that the link trickles (`member/load.rs`).
**Test.** `crates/chain/src/member/load.rs::little_coming_in_counts_only_while_the_link_trickles`, which fails without the fix.
That seed is in `seeds.rs`, but has passed without it since [R1b](R1b-distance-taken-for-a-queue.md).
**Cost.** A loader that also lends, or reads its disk, finds its own fall up to 5 s later. None of the 648 collapses of [P6](P6-collapsed-loader.md) has such a node.

**Review.** Its unit test fails without the fix. The seed guards nothing of it: it passes even with R1b undone too, and fails once P6b and R1c are as well.
In 96 simulated loads beside a lender at 7% or 10%, which was loading too in half of them, there was no false proof, but nor was there without the fix. So beyond its unit test, the fix was only read.
