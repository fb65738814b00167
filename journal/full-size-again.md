# The main job at full size, after the work on the tail

## The questions for many machines

1. With 4 MiB chunks and gigabytes of real bytes on 400 machines, is the slowest healthy server now within 1.11 limits, and 1.2 with faults? With etcd 40 s late, is it within 1.15, on at most 1.5 copies?
2. Do 2,000 agents in 300 racks serve within 27.5 s, and 31 with faults? Does the region of 2,400 finish with faults and one member of etcd, on at most 1.2 copies?

One machine cannot say: 400 copies of 2 GB are six times its memory, and 1,000 agents fill its cores. We take the same machines as [before](where-the-time-goes.md#the-set-up), and [as for the 2,000](two-thousand.md#the-first-runs), so that the runs of 0.4.0 can stand beside these.

## The answers

**All three goals for the time on 400 machines are missed, and so are those of the 2,000, narrowly.** The median server gained 0.7 s on average, and 1.5 with faults. In the clean runs the slowest got worse, on machines that lost more to their hosts.
Those are not the whole cause: racks with no such machine missed the goal in all six runs too. A late etcd now costs 1.38 copies, and the region finishes with faults on one member of etcd.

| | limit | goal | 0.4.0 | now |
| --- | --: | --: | --- | --- |
| 400 machines, the slowest healthy | 51.2 s | 56.8 | 65.4, 63.2 | **75.8, 65.0, 77.5** |
| there, the median | | | 59.0, 60.3 | 57.3, 57.5, 62.0 |
| with faults, the slowest healthy | 51.2 | 61.4 | 69.8, 67.7 | **68.5, 78.8, 66.8** |
| there, the median | | | 61.3, 61.4 | 59.7, 59.8, 59.9 |
| etcd 40 s late, the slowest | 91.2 | 104.9 | 119.3 | **108.9** |
| there, the median, and copies read | | 1.5 copies | 116.7, and 2.65 | 96.2, and 1.38 |
| 2,000 agents, until the slowest serves | 24 | 27.5 | 28.0, 27.9, 34.1, 28.6, 49.7 | **28.8, 28.5, 28.2** |
| with faults | 24 | 31 | 30.1, 29.5, 31.8, 31.2, 40.0 | **31.01, 31.03,** 29.5 |
| the region with faults and one member of etcd, and copies read | 55 | 71.5, and 1.2 | not run | 69.4, and 1.01 |
| one server in a chain, on 8 cores | 12.5 GB/s | 10 | 7.1, 6.7, 6.9 | [**no faster**](middle-alone.md) |

The limit is the bytes over the tightest link, plus the time with no etcd, or the engine's last second. The 400 ran 275d7858, which has the changes to the order of chunks, storage and registries, but not those to the judging of links.
The 2,000 and the region ran 6cc77f39. 0.4.0's runs are the recorded ones, **on other machines, and not in turn.** Every run is listed, and every load matched by SHA-256.
Times are of healthy servers: struck ones took up to 97 s of the 400, 46 of the 2,000, and 95 in the region. Its coordinator used 0.97 cores, for a goal of a half.

We left out the four of 404 machines that were slowest to fill their memory. But this time the hosts took more: 3.2 to 4.7 s of the mean core, against 2.3 to 3.2. So the two sets compare poorly at the tail.

## Phases

Each cell is when half, 90% and the last of the healthy machines had finished, in seconds. The runs a are clean, and c have the faults.

| phase | a1 | a2 | a3 | c1 | c2 |
| --- | --- | --- | --- | --- | --- |
| agent up and registered | 0.6, 0.7, 0.7 | 0.5, 0.6, 0.6 | 0.4, 0.5, 0.6 | 0.4, 0.6, 0.7 | 0.4, 0.5, 0.6 |
| manifest in hand | 1.1, 1.1, 1.4 | 0.8, 0.9, 1.1 | 0.7, 0.9, 1.1 | 0.8, 0.9, 1.2 | 0.7, 0.8, 1.0 |
| first chunk | 1.4, 1.6, 1.7 | 1.2, 1.3, 1.5 | 1.0, 1.2, 1.4 | 1.2, 1.3, 1.4 | 1.0, 1.2, 1.6 |
| half of the chunks | 31.4, 31.9, 37.8 | 31.4, 32.2, 39.3 | 31.3, 32.5, 40.7 | 31.9, 33.6, 42.7 | 31.9, 33.5, 49.5 |
| command started | 57.3, 58.1, 75.8 | 57.5, 58.7, 65.0 | 62.0, 64.5, 77.5 | 59.7, 61.6, 68.5 | 59.8, 62.7, 78.8 |
| **the long tail** | **17.7** | **6.3** | **13.0** | **6.9** | **16.1** |

In c3 the commands started after 59.9, 61.4 and 66.8 s. Some of its logs were too large to bring back.

## Up to the 90%

These are a healthy machine's mean seconds. Each half adds up to the whole.

| | a1 | a2 | a3 | c1 | c2 |
| --- | --: | --: | --: | --: | --: |
| **the whole** | 58.1 | 58.7 | 64.5 | 61.6 | 62.7 |
| **link:** receiving, while sending as much | 51.2 | 51.2 | 51.3 | 51.3 | 51.2 |
| waiting for etcd, the manifest and a first chunk | 1.4 | 1.2 | 1.0 | 1.2 | 1.0 |
| waiting for later chunks, which was 6.4 to 9.1 for 0.4.0 | 4.8 | 5.2 | 9.4 | 7.2 | 7.9 |
| already done | 0.7 | 1.1 | 2.8 | 1.9 | 2.6 |
| **core:** the agent computing | 7.9 | 8.1 | 8.2 | 8.1 | 8.3 |
| the kernel and the machines' tunnel | 17.6 | 17.8 | 18.2 | 18.1 | 18.2 |
| taken by the host | 3.2 | 4.1 | 4.5 | 3.4 | 4.7 |
| our sampling and checking | 1.3 | 1.6 | 1.8 | 1.8 | 1.9 |
| on disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| idle | 28.0 | 27.0 | 31.8 | 30.2 | 29.6 |

## Why the last were last

| | a1 | a2 | a3 | c1 | c2 | c3 |
| --- | --: | --: | --: | --: | --: | --: |
| the last | 75.8 | 65.0 | 77.5 | 68.5 | 78.8 | 66.8 |
| seconds of its core that its host took | 34.8 | 29.4 | 33.7 | 0.6 | 46.3 | 2.2 |
| machines that lost over 15% of their core | 28 | 46 | 42 | 32 | 54 | 46 |
| the last of the other machines | 65.9 | 64.6 | 67.6 | 68.5 | 71.8 | 66.8 |
| the last in the few racks with no such machine | 59.3 | 58.1 | 65.2 | 62.5 | 62.8 | 62.0 |

In four runs the last was **a slower machine.** In c1 and c3 it was sound, and its rack had both struck and slower ones. We did not trace why all of a3 was 4 s later.

## What stands in the way

1. **A sound server waits for a slow rack peer.** Machines whose own cores were over half idle ended up to 12 s after the median, in racks where another was short of CPU. We infer that a peer at 70 to 85% of the link's rate is gone around too late.
2. **Filling the chains** still costs about 1.7 s in the simulator, and [nothing that we tried](the-way-round.md) helped. With 1.2 s to start, even the quickest server needs 56 s, so the goal leaves under a second for everything else.
3. **Of the 2,000,** 99% served within 27.5 s in all three calm runs. We did not look at which servers were last.
4. **A server's cores.** [Relaying, hashing and the cipher](middle-alone.md) set a floor of about 0.67 CPU-seconds a GB, and 12.5 GB/s on 8 cores allows 0.64.

One of the three calm runs of 2,000 read 0.22% of the bytes twice in a rack. We kept no logs of those runs, so that is still not traced.
