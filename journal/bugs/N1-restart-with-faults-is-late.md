# N1. The restart with faults misses its 90 s
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** Four seeds served after 105.5, 100.6, 85.3 and 95.9 s.

**Cause and fix.** Several rules were at fault. Most struck when a node came back, and not when it failed.

| | cause | rule now |
| --- | --- | --- |
| 1 | A late rack gives way, and so told a node that woke nothing of what it lacked. That one fetched its own first files, and relayed nothing new. | An upstream is told if it trails us by a tenth, and by more than we trail the leaders (`Urgency::pass_on`). |
| 2 | A restarted agent got its lane back, but fetched what it had missed last. | An early loader that is a tenth behind its rack's middle gets no lane (`keep_level`). |
| 3 | A deposed planner stayed in the fleet's ring as a slow domain of one. It costs each exit of a large rack too little for a standby to be let in. | The next domain goes around a slow one, if the domain before has several loaders (`Ring::before`). So it does if most of the slow one's members are slow. The deposed planner still keeps its place. |
| 4 | A healed node stayed quarantined, and took half of its feeder's upload. | A quarantine ends when a slow link heals. Any other quarantined member takes a lane from each mate (`share_feeding`). |
| 5 | A slow planner stayed in office, since pings passed its queue. | A choked planner counts as jammed if it has judged itself slow while three others get on, or cannot call the domain before it (`Node::is_too_slow_to_plan`). That proves no failure. |
| 6 | Each retry from a closed standby added 2 s of debt. | A debt shrinks as the limit rises. |
| 7 | If a fleet fell under 17 domains while a holder was spared a summons, its planner never granted a read again. We found this while tracing 5. | That flag is worked out at each roll call. |
| 8 | A node that had been slow for 4 to 7 s did not give way once it healed, so all behind it lost as long. The test of 4 found this. | A spell on a slow link is a setback, as a pause is. |
| 9 | A healthy rack that began 4 to 7 s late put off its first files for the others, and so served last. | A late start is no setback, so it gives way only from a fifth. |

Simulated, at a ten-thousandth: seconds until the last healthy engine has its weights, as the median and the worst. The limit is 51. Each was taken as its rule came in.

| scenario | orders | before | after |
| --- | --: | --- | --- |
| a late rack, and a node that wakes | 24 | 51.9, 59.0 | With 1: 45.3, 53.4. With 2 and 6 too: 43.2, 44.8 |
| five racks, a slow uplink and four crashes | 24 | 42.1, 50.7; six over 46 | With 1, 2 and 6: 41.3, 51.5; three. With 3 too: 41.3, 46.8; two |
| a slow domain of one between large racks | 12 | 53.2, 54.2 | With 3: 39.1, 39.6 |
| a slow node that takes no calls, and heals | 24 | 54.2, 57.5 | With the first half of 4: 40.3, 56.2. With both: 40.3, 45.2 |
| the same with another planner, after 1 to 7 | 12 | 52.2, 56.7 | With 8: 39.2, 39.5 |
| a node that is slow for 7.5 s, after 1 to 7 | 12 | 45.6, 45.8 | With 8: 38.7, 39.0 |
| a node that is corrupt for 8 s | 24 | 58.6, 61.8 | With the second half: 41.3, 41.5 |
| 128 nodes that start over 5.5 s, of which 4 slow down, 4 freeze and 2 crash | 24, 48, 32 | 43.5, 60.1; five over 51 | With 1 to 8: 43.3, 56.2; one. With 9 too: 43.6, 47.0; none |
| a slow planner in a rack of 16 | 24 | 40.9, 59.9 | With the first form of 5: 40.8, 42.8 |

With these and the fixes of N3, N6, N8, N8a and N15, we played the same 9,000 fresh seeds as without: 600 of each family, from 93,000,000.

| | before | after |
| --- | --: | --: |
| seeds that break a promise | 1 | 2 |
| seeds with a false proof | 3 | 3 |
| mean of the slowest healthy wait, s | 14.78 | 14.70 |
| seeds in which that was over 10 s longer than in the other | 34 | 13 |
| mean copies read | 0.943 | 0.942 |

The new failure is `parts` 93000531, which is slow to fail a bad source. It breaks in 4 orders of 60 before, and 7 after.

The finder's small scenarios ran on real links, on a machine of 32 cores whose load was 34, 121 and 315 in the three rounds. 400 real nodes came later: see below.

| cause | limit, s | before, by the finder | after |
| --- | --: | --- | --- |
| 1 | 51 | 53.1 to 58.4 | 45.2, 47.1, 45.8. Without 9: **51.5**, 47.7, **51.8** |
| 2 | 49 | 52.3 to 53.8 | 44.9, 46.0, 46.7 |
| 3 | 49 | 44.5 to 54.2 | 45.1, 44.6, 46.1 |
| 4 | 49 | 44.5 to 54.5 | 44.7, 44.6, 44.5 |
| 5 | 20 | 22.0 to 45.2, and 18.4 in our one run | 17.2, **20.8**, **30.0**. Earlier builds of the fix took 15.6 and 19.3. The misses may be the machine's, but were not traced. |

**Reopened.** The same four seeds ran in turn, with 400 real agents on 32 quiet cores. Seconds until the last served:

| build | 611 | 612 | 613 | 614 |
| --- | --: | --: | --: | --: |
| 55530738 | 86.5 | 87.5 | **99.9** | 87.1 |
| fc9e41d3 | 88.9 | 88.5 | **90.2** | **91.8** |

The worst run is 8 s better. But the other three are 1 to 5 s worse, and two miss where one did. Each is a single run, and neither miss was traced.
fc9e41d3 lacks rule 9 and the second half of rule 1, so these runs say nothing of those.

**Attempts that lost.**
- Telling every upstream that is a tenth behind. Latecomers then fetched first files for each other, and a fleet with staggered starts took 20.5 to 21.4 s on real links, for 17.7 to 17.9. It takes 17.7 to 17.9 again.
- Lanes only for those near the rack's *leader*. One node then got every lane, and so ever further ahead, while its mates had a fifth of their rate.
- No exports for a node that is behind, but still imports: 45.1 and 50.2 for the late rack.
- Telling every upstream that is behind: no better than 1.
- Standing aside on any verdict of one's own. Both ends of a collapsed link get one, and six tests of collapses failed.
- The same while *one* other loader gets on. A stuttering mate's last report looks like that, and 6 orders of 60 took up to 22 s for 7. In a fleet of five, the election cost 4 s in 5 of 120.
- Standing aside only once a follower is heard late: 2 orders of 32 still passed 46 s.
- Trials by what all standbys take together: no gain.

**Not shown.** The simulator's handshakes are small, so no test shows the second half of 5.

**Leads.** A rack that starts 8.5 s late still gives way, and beside a node that wakes took 48.1 to 51.3 s.
With queues that small packets do not pass, three racks of 16 and eleven of one took about 80 s with the faults of 3, before these fixes and after the first six. With no fault at all, three orders took 75.6 to 90.7 s. It is fixed: see below.
With no fault, a rack that starts 7, 8.5 or 10 s late takes about 45, 48 and 48 s. Neither lead is known to be what the real runs met.

**Test.** `testing/sim/tests/sim/returns.rs`. Without its rule, that of 1 fails 4 rounds of 4, those of 3 fail 4 of 4 and 1 of 16, that of the lanes of 4 fails 4 of 4, that of 5 fails 2 of 16, and that of 8 most.
The end of `a_late_rack_does_not_starve_behind_a_node_that_wakes` is expected to fail.
Rules 1, 2, 4, 6, 7 and 9 have tests beside their code, and each fails without its rule.

With the last of those rules, 6a98dac2 served after 86.3, 87.8 and 88.5 s on seeds 612 to 614, and 55530738, in turn, after 99.0, 85.2 and 103.4 s. Seed 611 and fresh seeds have not been run on it.

## Plain queues and racks of mixed sizes: fixed

A rack of one takes a lane from each member of the large rack before it, and each lane had a window of its own. Its link's queue so stayed full, at 420 ms.
The requests of the next rack waited in that queue, and one window makes up for only five chunks of it. That rack got 20 chunks a second of 65, and so did all behind it.

Lanes now share one link's window, and the lowest chunk goes first (`Downloader::pump_lanes`). That holds only where round trips show a queue, and a chunk for each lane is more than the path holds.
`racks_of_mixed_sizes_are_on_time_with_plain_queues` fails in every round without it.

| racks, simulated | before: median, worst of 8 | after: of 24 |
| --- | --- | --- |
| three of 16 and eleven of one | 76.5, 90.7 | 41.7, 44.5 |
| twelve, of 1 to 16 | 52.1, 65.3 | 42.7, 45.3 |

| attempt that lost, on the first fleet | median, worst |
| --- | --- |
| Each lane makes up for only its share of the queue | 75.4, 88.8 |
| Every window makes up for 20 chunks, or for 35 | 49.1, 58.1; 50.3, 52.0 |
| A window grows with the number of peers that its node feeds | 75.1, 85.0 |
| Five chunks for all lanes, taken in the order of the plan | 62.0, 64.8 |
| Six, or eight, with the lowest chunk first | 52.5, 55.6; 51.9, 56.8 |
| One window, sized by the quickest fetch. That had often met the queue already. | 42.6, 67.7 |
| One window, but only for more lanes than it has chunks | 42.0, 48.9; on the second fleet 52.2, 80.4 |

## A late rack: open

A rack of 16 starts 8.5 s after thirteen racks of one, and one of its nodes freezes for 18 s. Its only way in is one node's link, which must carry both what the others wait for and its own first files.
Those get about a quarter of it, or one chunk a second for each lane. So a lane that lacks four more than the rest is four seconds later. With no freeze it takes 48.3 s, and behind three racks of 16, 39.0.

Giving way later only moves the miss, or makes the others pay. Median and worst of nine orders, by the share of the version that a rack must trail by:

| late by, s | a fifth, as now | a quarter | a third |
| --- | --- | --- | --- |
| 7 | 45.9, 46.1 | 45.9, 46.1 | 45.9, 46.1 |
| 8.5 | 51.0, **51.7** | 47.4, 47.7 | 47.4, 47.7 |
| 10 | 48.6, **52.2** | **51.7, 54.0** | 48.5, 48.8 |
| 12 | 47.8, 48.1 | 47.8, 48.1 | 49.8, 49.9 |
| 8.5, among four racks of 16 | 39.0, 39.8 | 46.4, 46.8 | 46.4, 46.8 |

A third keeps the limit in all of these. But it costs 7 s in the last row, which is the shape of the real restart, so it was not taken.

We also let a load that gives way fill its windows with chunks that can wait. At 8.5 s, eight orders took 48.4 and **52.4** s, against 51.3 and 51.7. The worst was no better, so it was not kept.

## The real misses

Those were not traced, but the restart with no fault was: see [N17](N17-early-start-searches-every-process.md) and [N18](N18-first-racks-wait-for-later-starts.md). Both bear on nights with faults too.
N18 would explain why the times follow the host's load. It also has what rule 9 costs, and what undoing it would.

The late rack's miss needs no racks of one. Eight simulated racks of 16 started over 10 s, and one order of eight took 54.5 s. Five of its ten faults struck the last rack, which began 8 to 10 s late.
That rack's healthy nodes fetched at full speed, but in the others' order. One lacked chunk 522 of 2,400 from 25 s until after 40 s, while it got a thousand others.

## The late rack: fixed

With [the rules for early latecomers](../receivers.md), the late rack keeps its 51 s in all four orders, and its test is strict. The restart of 400 real nodes has not been run with them, and 400 simulated ones with faults did worse than before, so that run may reopen this.
