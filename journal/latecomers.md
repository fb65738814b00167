# Which chunk next

Servers trickle in, and each should wait about one floor from its own arrival. A latecomer cannot go behind the tail:
the nodes already loading use all of each other's upload, so it has to pay its way by relaying. It can only relay
what the others still lack. So it must join the chunks that are flowing now, and go back for the rest afterwards.

The test is 64 nodes arriving over 25 s, with a floor of 19.2 s: real processes on kernel-shaped links, one run each.

| design | commit | slowest | median |
| --- | --- | --: | --: |
| Defer whatever any downstream node has, and pass that upstream | 40b8702 | 42.0, 40.4 | 30.8, 29.7 |
| The planner gives each latecomer a snapshot to defer | 02abd81 | 36.8 | 20.4 |
| The same, with an override for exports, and fewer bypasses | fdcf476 | 28.7 | 20.9 |
| Those ahead say what they lack; it replaced all three in c00e90f | 50d8df1 | 21.5 | 19.7 |

The last row also has better [bypassing](bypass.md). Simulated with nothing else changed, the new rule took the wait from
1.82 floors to 1.44.

The first design took the *union* of what others had, where it needed the intersection: a chunk that the next rack had
was deferred although the oldest node in this rack was waiting for it. The snapshots fixed that and went stale, and each
patch (for late racks, for exports, for the second lap) needed another. The winner says the opposite thing. A node tells
an upstream that is *behind* it what it lacks and how much it has left, and the upstream fetches for the nearest to
finishing first. It needs no planner and no clock, it errs towards urgency, and it serves slow and thawed nodes too.

Two details mattered. Keeping only the three most urgent needs dropped a rack's own oldest node whenever three importers
were further ahead (simulated 1.25; 1.15 with twelve). And holding back unhurried chunks while any hurried ones waited
made lagging nodes throttle themselves; order within each link is enough.

## Oldest offer first, not lowest number

With sets in place of queues, the lowest chunk was the natural pick, and in shallow fleets it is nearly as good. But
it makes the fleet march in step: the last chunk read starts to move only at the end, and then crosses every domain
while everyone waits. At 1,008 nodes the last 8 s were a trickle. In the order offered, far chunks travel while near
ones are being used. Simulated, with arrivals over 6 s: 1.16 floors against 1.06 (18c9cc9).

Chunks that an upstream has just read from storage jump the queue, so that none has a single copy for long.

## How far to read ahead

Heads stop reading while their chain has 0.4 s waiting. Without that limit a half-speed node goes on reading and sits
on chunks that only it has (simulated: 1.08 against 1.04). We had guessed that a longer read-ahead was the cure for deep
rings, and under lowest-first it was. It hid the real cause.

## The first to arrive paid for all the others

With 1,008 nodes arriving over 8 s, the judge's limit of 32 s was missed in one run of three (32.3, 31.6, 31.9; floor 25.6).
Plotting each node's rate by its arrival showed that the slowest were the *earliest*. In a ring in order of arrival every
newcomer goes in just before the first node, which stalls for a hop each time: 63 domains, and then 15 rack-mates.

All rivals are behind switches in 0d1ba6b and 4c6709f; ca42073 and 00f97a0 removed the losers. Figures are **simulated**:
the slowest wait over the floor, as the mean of three or four seeds. The last column varies by about 0.04 between draws.

| | 63 racks of 1, over 8 s | 16 racks of 16, over 8 s | 4 racks of 16, over 25 s | 120 in 45 racks, over 8 s |
| --- | --: | --: | --: | --: |
| before | 1.21 | 1.17 | 1.14 | 1.31 |
| a window of two for chunks that nobody ahead is waiting for | 1.17 | 1.12 | 1.13 | 1.31 |
| heads go to the earliest / the latest, alone | 1.29 / 1.21 | 1.11 / 1.12 | 1.13 / 1.14 | 1.33 / 1.29 |
| rings in random order, alone | 1.14 | 1.21 | 1.11 | 1.33 |
| the short window, and newcomers not bypassed for 1.5 s | | 1.12 | 1.11 | 1.21 |
| **those two, and random order** | 1.06 | 1.10 | 1.07 | 1.16 |

Random order looked like a failure at first. A node that is ahead bypasses a newcomer, which has no rate to show; that leaves
the newcomer half its upstream, and so it stays bypassed. In random order there are many such pairs. It took switching bypasses off to see it.

Wholly random order loses when arrivals take longer than a load (64 nodes in 30 racks over 25 s: 1.19, against 1.14 with domains in order), since every
early rack then exports at full rate while it still feeds its own latecomers. So we add up to 8 s to each arrival, by lot, and sort.
Shuffles of 4, 10 and 20 s differed by less than the noise. A chain from a seed keeps strict order: it has a tail, where an arrival stalls nobody.

The traces showed three more things.

- **A finished node exported while feeding its rack**, and the tail's upload lay idle. Exports now move to the tail (1.20 to 1.15 in the 30 racks).
- **Word of old needs went round a rack for ever**, if all its nodes were behind, and was merged with ever more urgent words. One domain
  got nothing for 3 s while its upstream fetched what nobody wanted. A chunk that is ours to import is no longer asked of the ring. It changed no mean.
- **"At half speed" came true by itself.** An importer catching up took three quarters of its exporter's upload, the exporter's successor was
  judged slow and given a narrow lane, and the wider lanes of the rest kept it slow for 20 s. In the 45 racks, over 14 seeds, with 1.29 at the start:

  | cure | wait | its price with nodes that are really at half speed |
  | --- | --: | --- |
  | no narrow lanes | 1.19 | 1.49 for 1.21, scattered |
  | retry the verdict after 1 s | 1.21 | 1.36 for 1.24, in whole racks, with a claim on each retry |
  | convict only under 58% | 1.20 | 1.28 for 1.23, and a node at 60% is missed |
  | **importers keep within 1.1 times their share** | 1.19 | none seen |

| real processes on kernel-shaped links | before | at 733dfd6 |
| --- | --- | --- |
| 1,008 over 8 s | **32.3**, 31.6, 31.9 | **30.6**, 30.6 |
| 64 over 25 s | 22.6 | 20.2 |

### What is left: stranded chunks

Two simulated runs of twelve still take over 31 s, for one or two chunks. Priority goes to what the leader lacks, so a chunk that only
the leader holds can wait 18 s in its rack's ring, with 62 domains still to cross. Hurrying such chunks after 2 s (3b35589) took the worst run
from 1.25 to 1.22, left the mean at 1.17, and cost four racks 1.13 for 1.07. Keeping a fresh chunk's priority until its exit (e4a8543) gave 1.23 and 1.17.
5d3d88c removed both.

## The budget in a mass start

Permits move with each arrival, and the old head's reads are still in flight when the new one begins. Simulated, with 1,008 nodes starting
at once and a budget of 32, **140** were reading at the peak. Both cures are in 8edfc9d, and 28e3d97 kept the second.

| | peak | slowest of 1,008 over 8 s, in floors |
| --- | --: | --: |
| before | 140 | 1.18 to 1.19 |
| heads keep their permits | 66 | 1.22 |
| **a new head waits for the reads of the one that it replaces** | 60 | 1.18 |

The rest is permits moving between domains. It lasts as long as one round of reads.
