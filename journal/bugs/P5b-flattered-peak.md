# P5b. A first load whose peak rate a shaper had flattered took a whole version from a collapsed holder
Status: fixed

**How it showed.** On real links, the first reproduction of [P5](P5-collapsed-holder.md) was not done after 22 or 40 s in 4 of 14 runs.
**Cause.** In the two that were traced, the loader had a peak rate of 1.3 and 1.5 MB/s, probably from the shaper's first burst. That was too low to show a fall to 115 kB/s,
and too high for the gauge to begin. In one of them the holder also seems to have been taken for a flooded link ([P13](P13-flooded-link.md)), and so was not tested. Nothing was done for that.
**Fix.** A node also gauges its link if its peak rate is under half the holder's, and too low to show the fall (`transfer/downloader.rs`).
Then 48 of 48 runs ended, in 8 to 15 s, sixteen at a time on a busy machine.
**Test.** `testing/sim/tests/sim/collapses.rs::a_collapsed_holder_is_not_waited_for_by_a_mate_that_has_seen_only_a_little_of_its_own_link`, which takes 138 s without the fix.
**Cost.** Up to 2 MiB of ballast, in a few more cases.

**Review.** Its test fails with the fix taken out. In 240 simulated loads, the loader had seen 3% to 70% of its link. Beside a holder at a 40th or less, 119 of 120 took up to 7 s, and one took 14.
A holder at a 16th or a tenth was never taken for fallen. One at a 25th was always waited for, which is open under [P5](P5-collapsed-holder.md).
On real links the first reproduction took 11 s, at a load of 100.
