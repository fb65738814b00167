# The last mends to chains for 0.3.0

Several fault tests had come to allow failures, or passed in one lucky order. We traced each. Figures are simulated unless they say otherwise.
No rule that proves a link's fall was changed.

## A link at 6 kB/s (`uneven` 3303)

Its test allowed 5 failures in 32 orders, and now allows none. 0.2.0's test played one order.

| | failed, of the first 32 | of 96 |
| --- | --: | --: |
| 0.2.0 | 5 | 13 |
| before these mends | 5 | 15 |
| after | 0 | 3 |

Heartbeats alone took two fifths of the link, so most failures were loads that had not ended in an hour. The rest went a minute without a chunk.
Behind a queue of 2 s, a planner now beats once a second, and an upstream offers once a second. A jammed load's backstop also counts its wait for the manifest.

| orders of 192 that stall in the first 300 s | |
| --- | --: |
| with those three | 6 |
| and a jammed node does not call its mates faulty | 6 |
| and it moves no late fetch | 5 |
| **and, when alone, it keeps its reads** | 3 |
| and it fetches one chunk at a time (not kept: a flooded link needs many) | 1 |

Longer patience on the jammed node's lines gained nothing. Two of the three that remain are healthy hosts that wait for chunks which only the crawling one has.

## A rack of two

Its test allowed 3 failures in 8 rounds, and now allows none. There were two causes. The first answer to each new subscription has no rates, so a fall that had just been
proven was measured against a peak of zero. And the one ping that ends the link's test can wait 31 ms behind other messages, where 30 is the limit. The holder then counts as far for 20 s.

| | orders over 10 s |
| --- | --: |
| before | 3 of 48 |
| the sound junior of a pair is kept | 2 of 48 |
| the peak is kept | 6 of 96 |
| **both** | 2 of 192 |
| the peak, and [one more second of pings](one-more-ping.patch) | 0 of 96 |

So the second cause is only rarer. The patch goes to its root, but changes a rule that proves a fall. An outside check of 44 collapses on real links found no breach.
Keeping any sound junior made `delayed` 369 plan on after its loads, so one whose senior is only far away is not kept.

## Parts

- **2461** is mended: 2 of 64 orders failed, and now none. A fleet planner with no etcd summoned a former seat for ever, so it never proved a chunk dropped.
- **3279 is not.** 4 of 32 orders failed before, and 7 now. Four versions share an uplink on which a chunk of the largest needs 9 s.
  That fetch is given up after 30 s, and begins again behind the same uplink. It is [P12](bugs/P12-a-minute-without-a-chunk.md).
- **Split replicas.** A class with one slow node of four should be meshed, but the ring that all classes share named the same feeds first. The next node starved, and was judged slow.

| slowest healthy wait, s (limit 43.3) | mean | over the limit |
| --- | --: | --: |
| before | 43.6 | 3 of 10 |
| a node that is judged slow also goes around a slow one | 44.3 | 4 of 8 |
| that, and judged by its upstream's spare upload | 44.8 | 3 of 8 |
| that, and it keeps its lane | 43.3 | 3 of 8 |
| **that, and the mesh** | 40.0 | 1 of 8 |

Seven orders then take 37.6 to 39.4 s. The eighth takes 51.8, because the slow node plans for the fleet and stays on. The test still plays one order, since each costs 18 CPU-s.

## Few holders

A large fleet's planner summons one holder for each domain in need, three more for each that is of no use, and two standbys after 700 ms. It grants no read while any is spared.
Ten latecomers beside 14 holders now cost at most 35 joins. Small fleets are unchanged. With the rule forced on in them, 1,800 fresh seeds of six families passed.

## A large fleet's slow planner: not mended on real links

A planner that is jammed or paused while it has CPU to spare now says so, and is left at once. In 20 simulated racks, the worst of eight orders fell from 8.2 to 7.0 s
beside a link at 2%, and from 9.4 to 7.4 beside pauses. But the simulator never showed the breach itself.

On real links, with three senior racks at 2%, four runs took **12.8 to 14.6 s**, which still breaks promise 6. In the one that we logged, racks left after 6 to 17 s.
The machine's load was over 90, so the planner may truly have had no CPU to spare. Its word must also cross its own queue. We did not tell those apart, and no older build ran beside it.
The next thing to try is the kernel's round trip on the follower's own connection, which a busy thread does not lengthen.

## Agents that all keep stopping, and a lossy planner: both still miss

A rack whose planner had changed imported nothing until the fleet's planner, also new, had finished its roll call. That stopped one rack for most of 13 s. It now gets a route meanwhile.

| six draws; the goal is about 48 s | mean, s | worst |
| --- | --: | --: |
| before | 60.1 | 71.5 |
| **an early route** | 55.2 | 61.7 |
| that, joining sooner, and members keep their old imports (which broke a test of partitions) | 54.5 | 59.4 |

Behind a lossy uplink, on real links, the manifest reached some nodes 3 s late, and the planner judged each rack slow in turn. One run took 35.8 s, for a limit of 29.3.
With [a rule to stand aside](hears-badly.patch) one took 31.2, but the planner was still planning after 13 s, so that may be chance. It took the worst split replicas from 51.8 to 44.2 s. It is not in the product.

## A recalled peak: left as it is

Agents that restart onto links 25 times slower see just what they would if a link had collapsed after the restart. Promise 5 calls both a failure, since the link has
room for under a twentieth of what it carried. To distrust the recalled peak would save those reads, and bring back the long first loads of [P5](bugs/P5-collapsed-holder.md).

## Fresh seeds

There was time for only 5,000: 500 each of ten families, from 53,000,000. None failed. At [the earlier rate](fresh-seeds.md) under one would, so that rules out only a large rise.
