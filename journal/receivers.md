# Should receivers choose their own sources?

**Decision.** Not yet. Two builds of that design lost to the chains that we have, which stay with their lanes, allowances and verdicts.
Tracing the cases that had called for it found a small cause for most, and those are fixed. Mixed links and collapses still miss their limits.

## The problem

Healthy servers waited for slow, busy and late ones. A new server beside a busy mate took 82 s for 8, three uplinks at a fifth cost everyone 28 s for 16,
and the first of thirty early loads took 23 s for 12.8. At 640 GB's 153,000 chunks, choosing them took longer than moving them may.
A prototype in which each receiver asks whichever neighbour should answer soonest had done better on real links, so we meant to replace our design with it.

Simulated figures are the slowest healthy wait in floors, as the mean of two or three seeds of `cargo run --release --example shapes`.
Seconds are of real agents on kernel-shaped links, on 32 cores that others had loaded to between 30 and 140.

## Option 1: a free pull everywhere

The receiver was rewritten in one go. Its code is lost.

| simulated | chains | pull |
| --- | --: | --: |
| a third of the links at half speed | 1.37 | 1.17 |
| uplinks at a fifth | 1.58 | 1.14 |
| a busy mate | 10.5 | 1.21 |
| four healthy racks | 1.04 | **1.11** |
| loads that trickle in | 1.13 | **1.40** |
| 400 nodes | 1.10 | **1.16** |
| the same with faults | 1.21 | **1.54** |

Within that build a free pull beat favouring the predecessor, by 1.04 against 1.13. Seven tests failed.

## Option 2: the chain, until it has cost the receiver its patience

[The patch](detour.patch) applies to "Choose chunks by the batch", and has its variants behind variables. A receiver adds up the time that its chain costs it while chunks lie
waiting at a neighbour. It then calls six standbys, before and after it, and fills one shared window from whichever should answer soonest, with rare chunks first.
Allowances, trials, the sender's count of lost time and the planner's mesh are deleted. Lanes stay, so a chunk is still imported once.

| simulated | chains | detours | the best variant for that row |
| --- | --: | --: | --: |
| uplinks at a fifth | 1.58 | 1.30 | 1.09 |
| a rack of one at half speed | 1.31 | 1.09 | 1.09 |
| a quarter of the links at half speed | 1.27 | 1.25 | 1.22 |
| the same, early | 1.28 | **1.51** | 1.30 |
| some at a quarter and a tenth | 1.30 | 1.32 | 1.30 |
| loads that trickle in | 1.13 | **1.38** | **1.26** |
| thin uplinks | 1.09 | **1.18** | 1.11 |
| three sites | 1.08 | **1.25** | **1.18** |
| ten dips of a second or two | 1.09 | 1.12 | 1.11 |

We tried about thirty settings: wider and narrower windows, narrower ones for slow nodes, the predecessor inside the shared window, far standbys, exports through slow nodes,
asking only those who say that they have upload to spare, and ending a detour that has gained nothing. None was level with the chains on all rows. The traces showed why:

- **A receiver cannot tell a narrow way in from a slow predecessor.** Behind a thin uplink it is always short, and its detour only takes from others.
- **One detour causes the next,** and latecomers then take as much as leaders do. The sender's allowance is what gives leaders their priority.
- **A mixed fleet has no upload to spare, and ours strands some.** Slow nodes in small racks sent half of what they could, or nothing, while large racks exported to several at once.
  The prototype lets any node import any chunk from a random few. That, and not its prices, is the likely source of its gain. We did not build it.

It was never run on real links, nor raced with 4 MiB chunks. The simulator serves a link first come, first served, where TCP shares it equally, and that may count against it.

## Option 3: mend each cause

| cause | rule now | simulated, by itself |
| --- | --- | --- |
| Each choice of a chunk compared whole sets, and so did each count of the backlog. Sets kept as runs were walked to be counted. | A two-thousandth of the version is chosen at once. A request to hurry has 2,048 runs at most. A session of over 16,384 chunks rests 1 ms after each turn. | 117 µs a chunk became 17, at 153,000 chunks with staggered starts. It is 17 at a quarter as many too. |
| A rack at half speed still counted as keeping pace. | The next rack goes around it, if it has under 0.55 of its own peak rate and its neighbours are healthy. | Uplinks at a fifth: 1.50 to 1.25. |
| A slow node took the newest chunks only from a mate. From another rack it took the same as whoever went around it, so its upload was wasted. | It does so from any predecessor, unless it crawls. | A rack of one at half speed: 1.31 to 1.05. |
| A new agent took its busy mate's pace for its own limit. | Until two sources have shown otherwise, it takes its link to be like that mate's. The mate is not named until a loader has outdone it. | A mate at a tenth: 10.5 to 3.6. |
| Other busy holders were then found out one by one. | Once one has proved slow, a loader takes from up to four. | 3.6 to 1.25. |
| In a rack of two, an early latecomer got no lane, so the leader had to export and feed it too. And an early load merged all who were ahead of it into one. | At most a quarter go without a lane, and the furthest ahead come first, as in a plain load. | Early loads that trickle in: 1.68 to 1.36. Neither gains by itself. |
| Each newcomer stalled the leaders, so the next never found them far ahead ([N18](bugs/N18-first-racks-wait-for-later-starts.md)). | Leaders count what they have lost as part of their lead. | 1.36 to 1.29. Engines of 25 racks that start over 19 s: 54 s to 50. |
| A follower that had only just joined had no peak rate, and was taken for far slower than one that fetched from it. | It is not judged so until it has reported. | One order of sixteen took 58 s for 43. |
| A lender's late read was taken back only if the lender failed a test ([P6f](bugs/P6f-idle-mate-that-loses-packets.md)). | One that is unfinished after 5 s and twenty times its usual time is a failure. That replaced the ballast that borrowers sent lenders. | See that. The same for heads [was not kept](bugs/N9-slow-reader-in-a-large-rack.md). |

On real links, in seconds for the slowest healthy node. Old and new were not run in turn, except the collapses, and the machine's load moved them by seconds.
Those marked * are of a build a few rules earlier.

| scenario | limit | before | after |
| --- | --: | --- | --- |
| 153,000 chunks | 17 | 85.8 | 16.6* |
| a new agent beside a mate at a quarter | 10.4 | 32.4 | 9.2, 9.2, 9.2 |
| at a tenth | 10.4 | 82.0 | 9.9, 9.8, 9.8 |
| early loads that trickle in | 16.6 | 23.0 | **17.4, 16.8**, 15.2; and 15.7* at half the load |
| uplinks at a twentieth | 20.8 | 21.8 | 20.3, **21.1**, 20.5 |
| uplinks at a fifth | 20.8 | 28.2 | **22.4, 26.8, 23.8** |
| a quarter of the links at half speed | 14.3 | 24.5 | **17.0*** |
| the only holder at half speed | 15 | 28.1 | **22.8*** |
| loads that trickle into thin uplinks | 20 | 23.3, 21.2, 22.7 | **25.4, 23.2, 23.7** |
| crashes behind thin uplinks | 17 | 16.5, 18.7, 15.7 | **19.7, 19.7, 19.2** |
| the only mate collapses | 6 | 7.3, 7.3, 9.6 | **9.2, 8.6, 8.7*** |

**Thin uplinks got slower, and we have not shown why.** Side by side on two more seeds, the phase with no fault took 18.2 and 17.6 s for 15.4 and 14.9, and the crashes 19.2 and 19.8 for 15.9 and 15.3.
The earlier build had nearly all of these rules, and took 14.3 to 15.0 s with no fault. Going around no rack at half speed still took 19.5 and 16.9. The simulator shows no such loss.
The later builds also have "Let neighbouring chunks share one request to storage" and other changes beneath the chains, so try those first.
On them, uplinks at a fifth took 21.0 and 22.3 s even if every rack at half speed was gone around, 22.1 and 21.5 with 0.6 of the peak alone, and 23.8 and 22.5 with healthy neighbours too.

**400 simulated nodes with faults did worse too.** These are the mean and the worst of three seeds. We have not traced them. Real nodes were [run later](runs-on-an-idle-machine.md).

| | before | after |
| --- | --- | --- |
| 25 racks, early, with faults | 1.21, 1.22 | **1.24, 1.29** |
| the same, until the last engine has its weights | 1.23 | **1.41** |
| 150 racks, early, with faults | 1.44, 1.55 | **1.60, 1.86** |
| 150 racks that start over 18 s | 1.67, 1.73 | 1.62, **1.94** |

About 80 nodes with half as many faults did better with the rules for early loads than without: 1.17 for 1.20 in whole racks, and 1.23 for 1.40 scattered. No single rule's removal gained over 0.02 there.

## Which rule slowed 400 nodes with faults

Each new rule was switched off in turn in the simulator's `large packed, faults`. Only one mattered: that leaders count their losses as part of their lead.
The figure is the worst of the shape's seeds for engines to have their weights, in floors. With all of the rules off it was 1.23.

| leaders claim | engines | tests of late racks |
| --- | --: | --- |
| all of their losses | 1.41 | pass |
| none | 1.20 | N18's and a healed rack's fail |
| only those to a predecessor with a sound link | 1.42 | N18's fails |
| only while no other predecessor is level | 1.21 | N18's fails |
| losses that fade over 15 s | 1.18 | the healed rack's fails |
| **0.6 of them** | **1.18** | pass |

That share is the only one that we tried, and it was chosen on those same seeds. It may only have moved a rare tail to other seeds.

On real links, crashes behind thin uplinks took 18.9 s with all rules and 14.9 with none, but on two other seeds 16.7 and 15.3 against 19.6 and 17.8, at loads of 120 to 160.
So a crowded machine could not say which rule costs there. It is not the runs of neighbouring chunks, which were not yet in use.

## Which rule slowed thin uplinks

Still unknown. These are the slowest healthy waits with crashes, on real links. Two or four fleets ran side by side on 32 cores at loads of 40 to 280, where even the phase with no fault took 17 to 24 s for 14.

| switched off | seed 1 | seed 2 | seed 3 | seed 4 |
| --- | --: | --: | --: | --: |
| nothing | 19.3 | 23.4 | 21.3 | 20.8 |
| leaders' claims | 23.3 | 21.2 | | |
| the newest chunks from any predecessor | 21.0 | 22.2 | | |
| going around a rack at half speed | | | 20.5 | 20.4 |
| the two rules for early latecomers | | | 18.6 | 20.1 |
| all five | 17.6 | 18.6 | 19.3 | 18.4 |

Without all five it was quicker on every seed, by 1.7 to 4.8 s. The two rules for early latecomers are the best lead. They stay, since the lead is two noisy runs and they gain for loads that trickle in.

## What else lost

| attempt | simulated |
| --- | --- |
| Rare chunks first in the planner's mesh | Half speed: 1.24 to 1.33. |
| That, with exports through half-speed nodes and a mesh from a tenth | 1.25, and 1.31 for 1.24 behind plain queues. |
| Going around every rack that is judged at half speed | Uplinks at a fifth take 1.09, and 18.8 s on real links. But behind thin uplinks most racks are judged so, and crashes there took 1.31 for 1.16, and 18.6 to 20.9 s for 15.7 to 18.7. |
| The newest chunks first for a rack that crawls | Uplinks at a twentieth: 1.14 to 1.31. |
| Taking a mate that has just finished for a busy holder | Slow loaders imported 1.6 copies. |
| Going around any slow rack of one | 1.31 to 1.44. |
| Early loads that give way at once | Trickling loads take 1.15, but engines that are slower than the links finish after 54 s for 47. |
| Leaders that count their losses twice or more | Trickling loads take 1.22, but those engines 52 s. |
| Taking a long overdue fetch from a peer for a failure | No open case of P5 or P6 passed. On a first load nothing says what is usual. |
| Taking a late read back from a lender after losing the permit to read | Nobody could read it again, and a load went a minute without a chunk. |

## Wrong guesses

- **That the design was the limit.** It may be for mixed links. The other cases were a line or two each.
- **That early loads were late because they gave way too little.** Giving way at once changed nothing until the lanes were mended.

## What is left

- Mixed links, thin uplinks, uplinks at a fifth and collapses, as in the table. Free imports with claims are the next thing to try for the first.
- At 153,000 chunks of 1 KiB the main thread takes 11 CPU-seconds, against our limit of 4. About 3 of them are the session's. The rest moves bytes, which chunks of 4 MiB do on other threads.
- [N9](bugs/N9-slow-reader-in-a-large-rack.md), [P5](bugs/P5-collapsed-holder.md), [P6](bugs/P6-collapsed-loader.md) and [P6g](bugs/P6g-senior-behind-a-frozen-proxy.md).
