# P8g. A lender that is slow with a manifest is taken for one that cannot reach storage
Status: fixed

**How it showed.** In the simulator, 24 idle nodes have no route to storage, and 12 need 2.5 s for the manifest. A loader whose own reads fail is still without it after a minute.
**Found by.** The fixer of [P8f](P8f-lender-slow-with-the-manifest.md), by reading.
**Cause.** Both kinds are silent. Once one has been waited for in vain, the rest get first turns of 2 s, so that a hopeless load ends. None is waited for beyond 10 s.
**Fix.** Asking the next lender no longer hangs up on the last. Five may be reading at once, so each has its 10 s (`Source::manifest_fetches`).
**Later.** A load that storage refuses gave up 3 s after the last lender's first turn, so that one got 5 s. In [the canvass](../canvass.md) each has 10 s to begin a manifest, and 30 s for a chunk. Some limit must stay, or a lender with no route would keep a hopeless load for ever.
A separate review saw two relatives on real processes, both older than the fix. A load that was retried just as a silent lender had failed exited with 65 after 2 to 4 s, though that lender had recovered, and needed 7 s for the manifest.
And beside two or three lenders whose reads of one file hung, a refused load mostly exited with 65, after 14 to 43 s, though another lender was sound and fed its mate soon after.
Another saw a third, also older: while the only lender needed 17 s for a chunk, refused loads exited with 65 after 14 s, in 4 of 8 trials.
The first two did not show in the simulator, and the third was not tried there. None has a test of its own, and their causes are not traced. By reading, the canvass covers them, but they were not run again.
**Test.** `testing/sim/tests/sim/lenders.rs::a_lender_that_is_slow_with_the_manifest_keeps_its_turn_after_a_silent_one`, which fails without the fix. So does `the_last_lender_is_waited_for_as_long_as_the_first` without the canvass.
On real processes, behind two silent lenders, one load that failed and one that took 79 s now take 25 s.
**Cost.** A load may be receiving five copies of its manifest from lenders, where it was one.
**Review,** by a separate review. On real processes, behind two silent lenders, a load that failed and one that took 83 s both took 24 s, and a hopeless one failed after 26 s, as before. Beside lenders that needed 7 s for the manifest, times were unchanged. A large manifest that five lenders send at once was not tried.
