# Where the time goes

**The question.** With default 4 MiB chunks, default flags and gigabytes of real bytes on hundreds of separate machines, where does the time go, and what breaks?

One machine cannot say: 400 copies of 2 GB are six times its memory.

**The answer.** The slowest of 400 servers waits 63 to 65 s, where its link needs 51.2 s, and 67 to 70 s with the brief's faults. Links stand idle at both ends:
about 5 s while the chains fill, and up to 5 s more while most of the fleet waits for **two or three chunks that were read long before, and are slow to leave the rack that read them.**
Cores, memory and timeouts broke nothing. What went badly was a blank fleet with no etcd for over 30 s.

[The same table after the changes](full-size-again.md) follows this one. Of the hard cases below, [1 is mended, and 4 and 5 were tried with no gain](the-way-round.md); [2 is mended](late-registries.md).

That fleet is the brief's 400 servers, but its bytes and rates are divided by 312, which hides a server's cores. So [one server in a chain](#one-server-at-full-rate) was timed unscaled too.

| of 0.4.0 | limit | it took | where the rest goes |
| --- | --: | --: | --- |
| 400 machines, 2 GB in 4 MiB chunks | 51.2 s | 63 to 65 s; 67 to 70 with faults | **They wait:** for the chains to fill, and for their last chunks. |
| one server in a chain, on 8 cores: 640 GB at the rate that it has for 12 | 51.2 s | 94 s | **It is busy:** 6.8 GB/s, at 1.1 CPU-seconds a GB. |

Both limits are the bytes over a server's link, which at full size is 640 GB over 100 Gb/s.

## The set-up

Commit 2571b83c ran on 400 virtual machines of one AMD EPYC core and 4 GiB, one agent each, in 25 racks of 16. Storage was nginx on 8 cores, and etcd had three members.
Each run had 2.05 GB of new random bytes in five files, about 490 chunks. Links carried 40 MB/s, and storage 128, or 6.4 to one node: the brief divided by 312.
Agents started blank with their loads, encrypted, with no disk tier, and logged every chunk. Each machine was sampled four times a second. [The scenario](where-the-time-goes/real-chunks.toml), [the rig's sampling](where-the-time-goes/timeline.patch) and [its reader](where-the-time-goes/phases.py) are saved.

| without Chainload, on 404 machines | slowest | a tenth | median | fastest |
| --- | --: | --: | --: | --: |
| one TCP hop, MB/s | 43 | 96 | 151 | 210 |
| receiving while sending, MB/s | 40 | 69 | 104 | 197 |
| first touch of memory, MB/s | 217 | 301 | 373 | 532 |

We left out four of the five that were slowest at receiving while sending.

## Every run

Times are seconds until a healthy server's command starts. **The limit** is the bytes over the tightest link, plus the time for which a blank fleet had no etcd.

| run | limit | half | 90% | last | last struck | copies read |
| --- | --: | --: | --: | --: | --: | --: |
| a1, clean | 51.2 | 59.0 | 60.5 | **65.4** | | 1.000 |
| a2, clean | 51.2 | 60.3 | 62.1 | **63.2** | | 1.000 |
| a bare TCP ring on those links | 51.2 | 56.5 | 67.9 | 72.7 | | |
| b, nothing shaped | 19.7\* | 32.1 | 36.0 | **42.9** | | 1.004 |
| a bare TCP ring, not shaped | 19.7\* | 51.2 | 72.8 | 77.5 | | |
| c1, the brief's faults† | 51.2 | 61.3 | 62.7 | **69.8** | 84.2 | 1.002 |
| c2, with the coordinator frozen too, kills that wipe, and no etcd for 25 s | 51.2 | 63.7 | 65.5 | **66.7** | 87.1 | 1.030 |
| c3, as c1 | 51.2 | 61.4 | 63.8 | **67.7** | 81.6 | 1.008 |
| d1, etcd 15 s late | 66.2 | 75.5 | 77.1 | **81.4** | | 1.000 |
| d2, etcd 40 s late | 91.2 | 116.7 | 118.3 | **119.3** | | **2.65** |
| d3, etcd's disks at 10 operations a second | | | | **none by 130 s** | | **6.31** |
| e1, 20 models and 100 adapters, 6.5 GB | 50.7 | 49.4 | 55.8 | **59.5** | | 1.003 |
| e2, the same with c1's faults | 50.7 | 43.8 | 62.5 | **64.6** | 63.7 | 1.009 |

\* At the median machine's bare rate. A bare ring goes at the pace of its worst link, which is why Chainload beats it.
† 12 links at 5% from 8 s and 12 agents frozen from 12 s, each for 20 s; 4 killed at 15 s for 5 s; no etcd from 16 to 31 s.

- All 5,600 loads that ended matched by SHA-256. No agent died, or used over 33 MB beside its tier.
- Outside d2 and d3, no rack read a chunk twice. In a and c, no healthy node went over 6.2 s without a chunk, or took in over 1.01 copies.
- d3 was harsher than we meant: agents registered only after 100 to 110 s. They had a fifth of the model, and were gaining, when our timeout came. So an etcd that is slow but answers is untried.

## Phases

Each cell is when half, 90% and the last of the healthy machines had finished, in seconds.

| phase | a1 | a2 | c1 | c3 |
| --- | --- | --- | --- | --- |
| agent up and registered | 0.6, 0.6, 0.7 | 0.4, 0.5, 0.6 | 0.4, 0.5, 0.5 | 0.4, 0.5, 0.6 |
| manifest in hand | 1.0, 1.1, 1.4 | 0.6, 0.8, 1.1 | 0.8, 0.9, 1.2 | 0.7, 0.8, 0.9 |
| first chunk, which may be the small `config.json` | 1.5, 1.7, 1.8 | 1.0, 1.1, 1.2 | 1.2, 1.3, 1.4 | 1.1, 1.2, 1.3 |
| half of the chunks | 31.6, 32.3, 33.5 | 31.2, 32.0, 33.3 | 31.7, 33.2, 38.1 | 31.6, 33.1, 38.2 |
| whole | 58.9, 60.5, 65.3 | 60.3, 62.1, 63.2 | 61.3, 62.7, 69.8 | 61.3, 63.8, 67.7 |
| command started | 59.0, 60.5, 65.4 | 60.3, 62.1, 63.2 | 61.3, 62.7, 69.8 | 61.4, 63.8, 67.7 |
| **the long tail** | **4.8** | **1.1** | **7.1** | **3.9** |

## Up to the 90%

These are a healthy machine's mean seconds. Its link and its core work side by side, so each half adds up to the whole. A link's time is its counted bytes over its rate.

| | a1 | a2 | c1 | c3 | b |
| --- | --: | --: | --: | --: | --: |
| **the whole** | 60.5 | 62.1 | 62.7 | 63.8 | 36.0 |
| **link:** receiving, while sending about as much | 51.3 | 51.3 | 51.3 | 51.3 | |
| waiting for its agent and etcd | 0.5 | 0.4 | 0.4 | 0.4 | |
| waiting for the manifest and a first chunk | 1.0 | 0.5 | 0.7 | 0.7 | |
| waiting for the chains to fill, until about 10 s | 3.5 | 3.6 | 3.6 | 3.6 | |
| gaps in the middle | 1.7 | 1.6 | 2.3 | 2.2 | |
| waiting for its last twentieth of the chunks | 1.2 | 2.8 | 2.9 | 3.3 | |
| already done | 1.5 | 2.0 | 1.5 | 2.5 | |
| **core:** the agent computing | 8.3 | 8.5 | 8.6 | 8.7 | 7.4 |
| the kernel and the machines' tunnel, which is the rest of the busy time | 19.4 | 19.7 | 20.0 | 19.8 | 13.3 |
| taken by the host | 2.3 | 2.8 | 3.1 | 3.2 | 4.7 |
| our sampling and checking | 1.9 | 1.9 | 1.9 | 2.1 | 1.8 |
| on disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| idle | 28.7 | 29.3 | 29.0 | 30.0 | 8.9 |

Storage had sent everything after 19 to 20 s in a1 and c1. An agent cost about 4 CPU-seconds a GB, and merely touching new memory costs these machines 2.7.

## Why the last were last

| run | the last | why |
| --- | --- | --- |
| a1 | 65.4 and 62.9 s | **Slower machines.** The host took 16 and 17 s of their cores, against a mean of 2. |
| a2 | two racks, at 63 s | **Waiting for others.** They had no chunk for 4 to 6 s, and then the one of case 1. |
| c1 | 69.8 s | **A slower machine,** which lost 14 s to its host. Its leader's verdicts on it were right. |
| c1 | 67.8 s | **A fault nearby.** Its rack had three struck nodes, and the node that it turned to was also feeding other racks. |
| c3 | 67.7 and 66.7 s | **Slower machines,** which lost 34 and 11 s. |
| b | 39 to 43 s | Three of the last six had full cores. The other three were idle for 9 to 17 s. |

None had more to receive. Slow machines explain only the very last: of the last tenth, 3 to 5 in each run lost over 15% of their core.

## What Chainload cannot tell you

- **How far below its link it runs.** A node names a wait only while it has no fetch in flight, so a half-used link is reported like a full one.
- **For whom it waits.** It says "upstream nodes to have more", and never which chunk, or where that is. We had to join 400 trace logs.
- **Short waits.** By its code, `history` keeps gaps of a second or more. Those were 1.7 to 3.9 s of the 8 to 10 that a node lost. We did not run `history` here.
- No metric gives idle time, or time taken by the host.

## Hard cases, the worst first

**1. A chunk stays in the rack that read it.** In each run of a and c, one of just three chunks came last for 56 to 99% of the healthy servers.
In a2 one was read at 11 s, left its rack at 53 s, and was the last for 249 servers.

A reader is granted chunks of any lane, so they go up to 15 hops to their exporter, and queue at each: a median of 1 s for under 4 hops, and 11 s for 12 or more.
A node that is a little behind makes that worse. It first fetches what those ahead of it lack (`transfer/urgency.rs`), and the reader, which is ahead, does not lack its own chunks. One such node let 155 chunks pass it.
But for the 5 to 17 chunks that left their racks after 38 s, the median server was whole 0.8 to 3.2 s sooner.

*The change:* grant a reader its own lane first, or let the exporter fetch straight from the reader. At the least, make a chunk that has yet to leave its rack the most urgent.
[A scenario](where-the-time-goes/last-chunk-stays-home.toml) shows it on one busy machine: stays of 19 to 22 s, which cost other racks 1.6 to 3.4 s. In two other layouts the stay was as long, and cost under 0.7 s.

**2. Lone agents all read the same chunks.** After 30 s with no registry, each blank agent reads from chunk 0 on. That they read storage is P7b; that it is all in vain is new.
In d3 they asked 2,936 times for nine chunks. In d2 etcd returned at 40 s, but their reads were not given up, and no new chunk came until 57 s.
Judging by d1, to have waited would have been 13 s quicker.

*The change:* start a lone agent at a place drawn by lot, so that the fleet holds the whole model when it meets. On finding a leader, drop reads that others are making too.

**3. The count of bytes on the wire wraps.** In the four runs that we checked, 58 to 131 agents counted under 95% of what they received, and one only 15%.
`unopened_bytes() - before` in `hop/src/alarm.rs` goes below zero when a chunk's key is opened and nothing has followed it. That stream then undercounts. We showed that cause on one machine, and infer it for the fleet.
`status` shows random bytes as compressed, and the link's meter and its evidence of a fallen link use the same count. We saw no wrong verdict from it.

A proxy that paused after each key gave 88%, and at least 99% with the pause before it. This has since [been fixed](bugs/M100-count-of-wire-bytes-wraps.md).

**4. Chains fill slowly.** A chunk needs a link for 0.10 s, but a hop took a median of 0.26 s from asking to landing, since several are in flight. A server's last chunk had crossed a median of 39 to 47 hops.
*The change:* shorter paths while links are idle, such as shortcuts below 200 racks for the first and last seconds.

**5. In a crowd, the large model ends last.** Storage was full for 50 s, as it should be. But in e2 a large model was read until 53 s, and needed 11 s more to reach its servers.
In e1, 14 servers waited 39 s for a model that is one second of storage's work.
*The change:* have the schedule count a version's way round the ring, and so end large ones first.

## What limits these results

- **A chunk takes a link 312 times as long here as at 100 Gb/s.** Case 4, the cost of case 1 and the 17 s of case 2 should shrink at full size. We did not measure by how much.
- The tunnel and the host took over twice what the agent did, so b measures these machines more than Chainload. Buffers and many cores at GB/s are still untried in a fleet.
- Uplinks were not limited. In a1, a2, c1 and c3, at most 1.05 copies entered a rack.
- There are one or two runs of each, on machines whose speeds differ by a factor of two or more, and vary between runs. Causes come from traces and reading, and no fix was tried.

## One server at full rate

A server must take in and pass on 12.5 GB/s to fill its link. On 8 cores that allows 640 CPU-ms a GB, and it uses about 1,100, so the 90 s are missed on its cores alone, before any engine starts.
This is [one profile](middle-rate.md#the-roofline) of a middle on 8 cores, with 12 GB of incompressible bytes, encrypted. It is from another sitting than the rates below, and from a build with switches.

| | CPU-ms a GB | share |
| --- | --: | --: |
| hashing, which also stores into the tier | 360 | 30% |
| the copy from the socket | 134 | 11% |
| zeroing pages | 121 | 10% |
| storing the records, to send them on | 84 | 7% |
| opening them | 49 | 4% |
| all the rest: TCP, sending and wake-ups | 442 | 37% |
| **in all** | **1,190** | |

Its three agents share one machine's memory, in which a bare chain of three gets 12 to 14 GB/s. So this cannot show what one server could do with its memory to itself.

## On one machine, in turn with 0.3.0

These are of 2571b83c and 02c03792, on 32 otherwise idle virtual cores of an AMD EPYC, three runs each. The middle is `testing/machines/middle.py --cores 8 --mb 12000`, whose three agents share the machine's memory.

| | 0.4.0 | 0.3.0 |
| --- | --- | --- |
| a middle, incompressible, GB/s | 6.8, 6.8, 6.6 | 5.0, 4.9, 5.1 |
| its CPU-seconds a GB | 1.11, 1.07, 1.12 | 1.47, 1.51, 1.46 |
| a middle, BF16, GB/s | 7.7, 6.9, 6.7 | 5.2, 5.2, 5.2 |
| an outside judge's restart of 400 with faults, seconds to serving | 87.1, 85.7, 88.3 | 87.2, 93.9, 87.4 |
| its twenty models, slowest | 58.5, 58.7, 62.1 | 55.8, 55.9, 56.9 |
| their CPU-seconds a GB | 101, 96, 107 | 81, 80, 74 |
