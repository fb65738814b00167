# The work for each chunk, and the middle's last figures

## The problem

640 GB has 153,000 chunks. With as many of 1 KiB, an agent's own thread took 8 to 11 CPU-seconds, and the target allows 4.
The case is eight agents in two racks, on links of 16 MB/s that the kernel shapes, with every byte compared. [Sizing](../docs/sizing.md#many-chunks) has the result.

**The busiest thread now takes about 3. But the work was moved, not removed:** all threads together take a tenth to a fifth more, and the load is no quicker.

## The profile

| share of the agent's own thread | | with chunks of 4 MiB |
| --- | --: | --- |
| receiving, hashing and writing | 31% | on a stream's thread |
| serving | 22% | likewise |
| reading storage | about 15% | on a reader's thread |
| the session, `chain`, control messages and the runtime | about 30% | **stays** |

No function had over 4%, but for `memmove` at 10%, mostly of jobs, which had a hasher of 2 KB inside.
So two thirds came of choosing a thread by bytes alone, and true chunks never paid that. What stays is about 2.6 CPU-s, or 17 µs a chunk, and none of these changes lowers it but the first.

## Each change

Three rounds in turn on an idle machine of 32 virtual AMD EPYC cores, without LTO. Each row adds to the one above. In the first round the host withheld much CPU.
[The patch](many-chunks.patch) has the switches, also for the middle, and applies to 2df3d67d.

| | busiest thread, CPU-s | all threads, CPU-s a GB | slowest load, s |
| --- | --- | --- | --- |
| 2df3d67d | 8.9, 9.9, 7.9 | 52, 61, 48 | 13.8, 14.5, 13.8 |
| the hasher in a box: within the noise | 10.3, 9.6, 7.7 | 61, 58, 45 | 14.7, 14.1, 13.8 |
| a bulk stream at 64 chunks in flight | 6.1, 6.2, 5.6 | 118, 102, 95 | 15.8, 15.8, 15.7 |
| small chunks are not kept for a follower | 5.9, 6.3, 5.5 | 111, 110, 93 | 16.2, 15.8, 16.0 |
| receipts share a write, and a stream yields every 16 KiB | 4.8, 4.8, 3.7 | 79, 83, 65 | 15.5, 14.9, 14.6 |
| storage is read on a thread at 64 chunks in flight | 3.8, 3.5, 3.3 | 87, 81, 72 | 15.6, 14.8, 14.9 |
| **no parcel under 16 KiB, and so no receipt** (another machine, and c62803f2 beneath) | 2.8, 3.0, 2.8 | 58, 62, 59 | 14.4, 14.1, 14.0 |

We expected bulk streams alone to do it. They doubled the CPU and cost the load 2 s, and the row before the last met the goal while still costing 1 s.
A parcel's secret is 52 bytes, and with its receipt the links took in 1.18 copies for 1.12. The last row replaced the fourth's rule and the shared writes.
In turn on a busy machine, once each, it took 13.8 s and 50 CPU-s a GB, against the old build's 13.7 and 42.

By arithmetic, no other scaled fleet has over 12 chunks in a peer's window, so their threads stay as they were. A late bucket can reach 64 reads.
On a machine too busy to tell, such loads took 22 to 28 s with the change and 22 to 34 without, in eight phases each.

Not tried: one write for several small chunks, which would gain nothing at 4 MiB.

## The middle of a chain

**Nothing was gained, and 24 GB/s is still missed.** A profile on 32 cores matched [the last](middle-rate.md). Of 1,500 CPU-ms a GB, hashing and storing took 370, the socket's copy 199, zeroing pages 179, keeping the records 113 and opening them 50.

| GB/s (CPU-s a GB), 32 cores | |
| --- | --- |
| as it is | 6.3 (1.50), 6.1 (1.65), 6.3 (1.44) |
| waking at 128 KiB, for 1 MiB | **1.5** (1.18), 7.0 (1.41), 6.3 (1.46) |
| no fence after each kept record, which is unsound and only bounds the gain | **2.1** (1.37), 6.3 (1.39), 7.5 (1.32) |

Neither was kept. Their cheaper runs also forwarded more, and 15,000 fences a GB should cost a few ms.

**We blamed the two bold runs on a disturbed host, and were wrong.** On a quiet one, four of the last measurement's six runs took 4.5 s longer, and none of 0.3.0's did.
In those four the middle sent 97 or 98% of the model. The rest, 240 to 360 MB, takes 5 to 7 s on the holder's slow path to the follower.
A build without this entry's changes, on a busy machine, also sent about 300 MB that way, and its follower went around the holder only at the end.
ca4d4d1d had no such run in 18. We first suspected the rule that a loader takes from several holders.

The likely cause is [its neighbour](receivers.md): a new agent takes its link to be like its holder's (`hoped`, in `member/load.rs`). In turn on 8 cores:

| | GB/s |
| --- | --- |
| 5e3e681f, which brought both | 7.9, **2.1, 2.3** |
| 2e980d10 without `hoped` | 7.6, 6.8, 7.2 |

In both slow runs the rack read hundreds of chunks from storage again, with no fault, and one log still showed the proof: the holder's link had "fallen".

### The stall

**Decision.** The hope stays, since it is what took a load beside a busy holder from 10.5 floors to 3.6. A chain now keeps its order when its seed is judged slow.

**Wrong guess:** that the hope was taken for proof of a fall. The logs show that it only had the holder judged slow, because that had read storage faster than 8 cores can relay.
A slow holder is no seed, and a ring with no seed was shuffled. That could put the follower first, behind the slow path, and the fall was then measured on that path.

| in turn on 8 cores, 12 GB, at a load average of 22 to 32 | GB/s | a fall was proven |
| --- | --- | --- |
| shuffled | **2.2, 2.0, 2.4** | in each run |
| in its order | 7.2, 7.1, 7.0 | in none |

Four earlier runs with the fix gave 6.1 to 7.1. **Four later ones, of ffbd8e81, gave 3.8, 2.6, 2.5 and 3.1,** with no fall and 98 to 99% forwarded. Builds were running beside them, and there was no control, so the cause is not known.
A repeat at a load average of 130 gave no result in 75 s.

`a_chain_keeps_its_order_when_its_seed_is_judged_slow` tests the rule. The holder is still judged slow, wrongly, in four of four runs whose logs we read.
And a chain that runs along such a path for another reason would still take it for a fallen link.

Once, with 6b98aa71 at a load average of 100, the follower came first in the ring, behind the slow path. Neither load ended in 120 s, though the middle had a fast path to the holder.
