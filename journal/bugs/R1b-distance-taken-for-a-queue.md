# R1b. A link that moved far away in mid-load was taken for fallen
Status: fixed

**How it showed.** In the checker's `delays`, seed 340118, seven nodes moved 1.2 s apart in mid-load, with jitter. TCP then gave them about a hundredth of their peak rates, and a rack read 3 chunks again.
**Cause.** A line's distance is its best round trip ever. So the new distance passed for a standing queue, and a queue with a trickle proves a fall (`health/crawl.rs`).
The order of the tests in `grade` played no part: no such line counted as far.
**Fix.** A full link is never idle, while a far sender waits for each round trip. So a trickle is no evidence for 2.5 s after it has paused for about a third of a second (`health/inflow.rs`).
On real links, 32 such moves gave 359 false verdicts before, and a second read in 4. Then 40 gave one false verdict, and no second read.
Several far streams can still fill each other's gaps. That remains under [R1](R1-false-fall.md), with a test.
**Test.** `testing/sim/tests/sim/rereads.rs::a_link_that_moves_away_is_no_failure`, which breaks promise 5 without the fix. The simulator gains the fault `Far` for it. One of its 54 runs still has a false verdict.
**Cost.** A fallen link that loses packets pauses too, so its proof can come seconds later, or only from `transfer/drain.rs`. The outside check's `collapse` and `collapse-pair` held in all 88 trials of one seed, against 87 before.
On a starved machine, two far loads [passed the checker's 120 s](../checking-the-fixes.md#the-checkers-crawl-and-delays-on-2e9cb9e). Whether the fix had a part in that is not known.

**Review.** Its test fails without the fix. In 144 simulated moves of a node, a rack or all, for good or for 5 s, false verdicts that cost no read fell from 42 to 13, and second reads from 2 to 1, with the fixes of 2e9cb9e and 53ae392 together.
That one is new: all move a second away for 5 s, with chunks of 16 KiB. So the fix makes [R1](R1-false-fall.md) rarer, and no more. In one other move, agents were slow to go idle, with or without them. Nothing was run on real links.
