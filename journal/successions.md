# Changing planners in mid-load

## The problem

The test of a rolling upgrade failed in CI, with 1.124 copies from storage against a limit of 1.1. It restarts each rack's planner in turn, sometimes two within 100 ms.
At a load average of 100 on 32 cores it failed 4 of 12 runs, with up to 1.23 copies. We logged every read, and set each second read beside the elections and verdicts.

1. **A rack between planners was taken for gone.** A new fleet planner gave a refusing seat 100 ms, and a vacant one nothing. A busy rack needs one or two seconds to choose a successor and answer its roll call.
2. **Grants were never taken back.** One made in that gap was still being read 15 s later, long after the rack had said that it held those chunks.
3. **Racks that were short of CPU were judged slow,** sometimes both at once, so each read the other's chunks. That alone failed `several_models_load_at_once` in 2 of 40 runs.

We had blamed the index and the deeper window on storage. None of the three comes from those, though we did not run the older build.

## What each mend gains

Simulated: two racks of four, whose planners crash in turn, four times. Each row is four orders.

| | copies: mean, worst |
| --- | --- |
| before | 1.101, 1.143 |
| wait up to 2 s for a successor | 1.016, 1.019 |
| withdraw grants of what another domain holds or may read | 1.038, 1.061 |
| both | 1.010, 1.018 |

The wait costs 0.3 s of 16.8 when storage is the limit and the fleet planner's whole rack dies.

On real processes, the first form of both still failed 4 of 12. It waited only if the planner had hung up, but one that is told to stop leaves etcd first. And it did nothing for the third cause.
The second form named the lost fleet planner, and read 1.07 copies once in 8, when both racks lost theirs together. Now each domain names the one that fed it, since in a ring that covers all.
With that and the rule below, 11 of 12 runs read 1.000 copies and one 1.034, at a load of 130.

**Short of CPU** means that the agent's thread queues for a core for a quarter of the time, by the kernel's count. Where half of a planner's followers do, a link must be four times slower to earn a verdict, and no read is hedged.
One starved node among healthy ones is still relieved of its lane. `several_models_load_at_once` then passed 60 of 60. The simulator has no such count. Going by late ticks there gained nothing, and was dropped.

## A rack keeps a planner that works

When a planner froze, the next in line might have a slow link. Its late answers drew mates away from the healthy junior that they had chosen, one by one. [Standing aside](stand-aside.patch) did not cure that.
Now a junior whom most of the domain follows says so, and is kept. Two cannot both have most. It gives that up if a member that has not failed stays away for 10 s, since that one may be unable to reach it.

A load beside a collapsed holder that plans took over 10 s in 24 of 200 orders, and up to 41 s. With this rule alone, none did, and the worst took 6.9 s.
That was a rack of four. In a rack of two nobody has most of it, and 3 rounds of 8 still take 14 s.

## What the new messages shook out

Longer messages [reorder](orders.md) the simulator's runs, and that showed older faults.

| fault | mend | before | after |
| --- | --- | --- | --- |
| A read was hedged half a second after it had landed. | The landing of a late read is reported at once. | 1.002 copies beside 128 adapters | 1.000 in 8 orders |
| A node was judged slow for the wait that its mate had caused, and then shared lanes with that mate. | The last able loader's clock starts again after a verdict. | 2 of 100 orders took 12 s for 5 | none of 300 |
| A late fetch went round all sources beyond one slow uplink. | It waits four times as long at the next. | 3 of 32 orders never got a chunk that peers had | none |
| Knocks on a node that had gone alone filled a crawling link. | They back off. | `uneven` 3303 failed 21 of 96 orders | 17 |

That seed failed 16 of 96 before any of this, and its pinned order passed by luck. Its test now plays 32 orders, and allows the 5 failures that the older build has in them.
Three more ideas for it gained little or nothing: keeping reads when alone on a fallen link (21), one fetch at a time while jammed (17), and moving no fetch while jammed (22).

The new fields now travel in the annex, so a run with no fault sends the same bytes as before. In the messages themselves they took [R1](bugs/R1-false-fall.md)'s test from 5 rounds of 32 to 6, with every new rule switched off too.

## On real links

An outside check ran each of these once, on a quiet machine, with all of the above and with a large fleet keeping its planner. No older build ran beside them.

| | seconds | limit | choices of a planner |
| --- | --: | --: | --: |
| 400 nodes with faults, until the last healthy one serves | 86.2 | 90 | 441 |
| 64 racks beside 128 adapters | 28.6 | 30 | 764 |
| 1,008 nodes | 31.97 | 32 | 5,344 |

The first missed only one run in four before, so one run shows little. On a busy machine, the 64 nodes whose planners freeze took 39.8, 39.5 and 39.6 s, where one run of three had taken 46.
Promise 6 failed in 2 of 176 collapses, at 10.7 and 13.0 s, both in racks of two. Verdicts there swung between slow and half speed, so the margin for CPU no longer covers a link that is slow already or crawls. That was not timed again.

## Not mended

- **A false verdict of half speed can last.** In a rack of two, the mate then exports everything, and has only half of its upload left for the node that was judged. One order of 64 took 32 s for 23.
- **Agents that all keep stopping** take 62 s in the simulator, with these mends or without, where 50.5 is the goal. Copies fell from 1.15 to 1.11.
  On real processes one run took 69.6 s, and read 1.15 copies.
- **A fleet planner behind a lossy uplink** still costs the other racks 34.7 s, against 29.3. It hears each of them late in turn, calls it slow, and lays the ring again several times a second. It should stand aside.

## A separate review

On 12 real agents, every load was right through crashes in turn, pauses of up to 0.7 s, and disks that fed a ring while others rotted, froze or died. The pauses caused no second read.
No rule that proves a link's fall was changed or added. But **a recalled peak is new evidence for those rules.** Six nodes that rebooted onto links 25 times slower read 12% again, and none before. At 17 and 4 times, they read nothing again.

**A large fleet pays for keeping its planner.** These are the slowest healthy waits in 22 racks, in seconds, on a busy machine. The floor is 3.2 s, and no rack read a chunk twice.

| | without that rule | with it |
| --- | --: | --: |
| no fault | 3.8 | 3.7 |
| the two senior racks freeze | 6.0 | 9.3 |
| two racks are cut off, and load (their own wait) | 5.2 | 8.1 |
| five senior racks and etcd are lost | 5.8 | 9.7 |
| three senior racks' links fall to 2%, behind plain queues; three seeds | 7.2, 6.8, 9.3 | **15.1**, 6.7, **18.9** |

The last row breaks promise 6. In its first run the racks left the planner after 11 s, where they had after 3. Its queue holds about 5 s, so it is probably late and never silent for long enough.
The rule should tell a slow link from a busy thread. That was not tried, since only 2,400 agents could show that the collapse does not return. No test has this case yet.

The rule now holds only for five minutes after an agent has had three versions at once, as every server of the region has. The last row then took 6.8, 7.7 and 7.0 s.
That narrows the breach and does not close it: a fleet with many versions still waits as long.

An outside check of all promises then ran once on 9bc4da44, on a busy machine. It found two breaches, both of time. One collapse of 152, in a rack of two, held its mate up for 10.5 s.
And one load of 16 beside a flood took 59.4 s, against 53.3. They look like [P6](bugs/P6-collapsed-loader.md) and [P13](bugs/P13-flooded-link.md), but were not traced. The same check had found none at 7b495528.
