# Why more cores gave a middle node nothing

## The problem

After [sealing once](hop-sealed-once.md), a middle node relayed 5 to 6 GB/s on 8 cores and on 32. The target is 24, encrypted and incompressible.
On 8 cores the goals were 1.4 times 0.3.0 for BF16 and 1.3 for incompressible bytes, or 1.8 and 1.6 with ready pages.

**All of these are missed.** We reached 1.30 and 1.20 times, and 6.4 GB/s on 32 cores. Ready pages were timed at their best, at 1.58 and 1.29 times, and were not built.

Every figure is from an idle machine of 32 virtual Zen 3 cores with Linux 6.18, encrypted, without LTO, and for 12 GB of incompressible bytes unless it says otherwise. Each sitting had a fresh machine, so compare only within one.
[middle-rate.patch](middle-rate.patch) has the probes and the first two sittings' switches, and applies to 869ba042. Runs with switches mostly did not compare bytes. All those [in turn with 0.3.0](#in-turn-with-030) did.

## The roofline

GB/s for 8 GiB, in two sittings:

| on so many threads or streams | 8 | 16 | 32 |
| --- | --- | --- | --- |
| reading memory | 94, 91 | 110, 96 | 113, 108 |
| writing it | 87, 66 | 89, 68 | 89, 90 |
| copying it | 58, 55 | 61, 60 | 62, 60 |
| fresh huge pages | 53, 57 | 55, 60 | 59, 60 |
| one bare TCP hop into tmpfs, fresh pages | 19, 27 | 27, 19 | 23, 24 |
| the same, ready pages | 26, 29 | 30, 28 | 34, 34 |
| **a bare chain of three, fresh pages** | 12, 14 | 14, 13 | 13, 13 |
| the same, ready pages | 15, 11 | 17, 16 | 18, 17 |

So eight threads nearly fill the memory, and **this machine cannot show 24 GB/s:** the benchmark's three nodes share it, and with no hash, cipher or control they get 13.
Our chain has half of that, and one hop of ours has 14.0 of the bare 24. [BLAKE3 alone](hop-passes.md#where-the-cpu-goes) gives 65 on all 32 cores.

We count 9 to 13 passes over memory for the three agents, depending on which stores read their line first. At the 7.5 GB/s of a load's steady part that is 70 to 100 GB/s, near what the machine has.
We had no counters to confirm it. But only what touches memory gets dearer with more cores:

| the middle's CPU-ms a GB, one profile each | before, 8 cores | before, 32 | after, 8 | after, 32 |
| --- | --: | --: | --: | --: |
| hashing, which afterwards also stores | 322 | 352 | 360 | 354 |
| the copy from the socket | 236 | 435 | 134 | 214 |
| storing the records | 0 | 0 | 84 | 131 |
| opening them | 99 | 178 | 49 | 55 |
| zeroing pages | 121 | 208 | 121 | 189 |
| all, with TCP and wake-ups | 1,200 | 1,750 | 1,190 | 1,450 |

The profiles are from different sittings, and the later two from the build with switches. In one with call graphs, on 8 cores, receiving TCP took 12% beside its copy, the sending threads 10%, and the agent's own thread 2%.

## Wrong guesses

| suspect | what we saw |
| --- | --- |
| The limit on streams | With 8, 12, 16, 24 and 32 streams on 32 cores: 5.9, 6.6, 6.9, 6.4 and 6.4 GB/s, once each. It already follows the cores, and stays. |
| The window | 60 ms of slack for 30 gave 5.8, 6.7, 6.6 against 6.8, 6.6, 5.9. With 10 ms the rate fell to 1.4, probably because one stream's room then swallows the whole window. |
| Streams that take too much before the next is used | With no such room: 6.5, 6.5, 6.7. |
| The single thread of a session | It ran for a sixth of the time, and queued for a core for a third. A short time slice for it gave 6.4, 6.1, 7.2. |
| The address space's lock | 0.8 of 24 receivers waited for it. |
| Pages that the host has taken back | Their first touch ran at 4.4 GB/s, but the benchmark warms them. |
| The ramp | About 0.1 s at the start, and up to as much at the end. That is a tenth of these runs, and nothing of 640 GB. |
| The 640 MiB of kept chunks | Partly right. On 32 cores the follower sometimes falls further behind than that, only 41 to 90% goes on as it came, and those runs are among the slowest. More would break the bound of 1 GB on the agent's memory. |

## What was kept

**A bare chunk is opened in the core's cache, and the hash's loop stores it,** as decoded blocks already were. The socket's low-water mark now follows what the chunk still owes, or it would wake us for every 64 KiB.

**Records arrive in the cache too, and are stored past it.** They used to be received straight into the kept buffer, which looked like a copy saved. But that memory is always cold, and the kernel's copy waited for it.
The opener also lost its second way of reading. Only x86-64 has the stores, and only Zen 3 was timed.

| GB/s (the middle's CPU-s a GB) | 8 cores | 32 cores |
| --- | --- | --- |
| first sitting, as it was | 5.7 (1.26), 5.4 (1.36) | 6.7 (1.77), 5.5 (1.90), 5.4 (1.80) |
| **opened in the cache** | 5.8 (1.22), 5.8 (1.27) | 6.4 (1.60), 5.9 (1.55) |
| opened into the tier, a record at a time | 5.5 (1.21), 6.2 (1.19) | 5.9 (1.74), 5.1 (1.79) |
| second sitting, opened in the cache | 6.4 (1.15), 5.3 (1.30), 6.0 (1.17) | 5.8 (1.59), 6.1 (1.56), 6.6 (1.55) |
| **and records stored past it** | 6.2 (1.13), 5.9 (1.19), 5.9 (1.15) | 6.8 (1.50), 6.6 (1.48), 5.9 (1.46) |

On 32 cores the first saves 13% of the CPU and the second 5%. On 8 they save about 5% and 2%. **Neither one's gain in rate is beyond the noise.**

## Small socket buffers

| third sitting, GB/s | 8 cores | 32 cores |
| --- | --- | --- |
| as kept | 6.4, 6.6, 6.7 | 6.9, 6.0, 7.4, 6.2 |
| 1 MiB to receive and 512 KiB to send | | **7.5, 8.2, 8.5** |
| only the first; only the second | | 5.8, 6.3, 7.4; 5.5, 8.0, 7.4 |
| 256 KiB unsent at most | 6.2, 6.3, 6.1 | 7.0, 7.4, 7.6 |
| that, and a window of 512 KiB | 6.9, 6.6, 6.3 | 5.7, 7.2, 7.1 |

The second row gained a fifth in the second sitting too, and nothing on 8 cores in the first. We take it that the holder's bytes are still in a cache when the middle reads them, which no real link allows.
Fixed buffers cannot be undone, need a privilege or a raised `rmem_max`, and would hold a stream to 100 MB/s behind 5 ms of queue. So they were not kept.

A limit on unsent bytes would be safe, so a fourth sitting gave it five runs. It gained nothing:

| GB/s, median and range | 8 cores | 16 | 32 |
| --- | --- | --- | --- |
| as kept | 6.4 (5.7 to 6.7) | 7.5 (6.2 to 7.8) | 6.9 (5.6 to 7.7) |
| 256 KiB | 6.1 (5.5 to 6.2) | 7.4 (6.2 to 7.9) | 7.1 (6.8 to 8.0) |
| 1 MiB | 6.5 (5.6 to 6.8) | 7.2 (6.2 to 7.4) | 7.1 (5.4 to 8.3) |

## Ready pages

The probe gave each new file one that was already written, of exactly its size, on both the middle and its follower. No pool could do better.

| GB/s (CPU-s a GB) | fresh pages | ready pages |
| --- | --- | --- |
| incompressible, 8 cores | 6.6, 6.2, 6.8 (1.04) | 7.1, 6.5, 8.2 (0.89) |
| incompressible, 32 | 7.0, 5.9, 6.4 (1.53) | 8.4, 8.6, 6.8 (1.18) |
| BF16, 8 | 7.5, 7.4, 7.3 (0.96) | 9.0, 7.9, 9.2 (0.80) |

That is 14 to 23% of the CPU, and the largest gain left. We found no way to have it where it counts:

- **Pages made while the agent idles** must lie in files of the right sizes, since a tmpfs cannot move a page between files. Files of 5 GB would cover a tenth of a model whose files have 533 MB.
  The last version's sizes are a good guess, but a cold server has no last version, and a warm one's cap is full of cached ones. Where the next version is known, a prefetch does better.
- **Pages made for a load that waits** gained little, in an attempt whose code and figures are lost.
- **Recycling an evicted version's pages** was unsafe as that attempt built it. A file's lease shows that nobody has it open or mapped, but a pipe, a socket or a device can still hold its pages, and would then get another version's bytes.
  As we understand the kernel, only sealing a memfd checks that, and a tmpfs file cannot be sealed.

## In turn with 0.3.0

02c03792 and ca4d4d1d, by `testing/machines/middle.py`. Gloo ran before, between and after the two kinds of weights, over one hop of 8 GB.

| GB/s | 0.3.0 | new | ratio of medians | Gloo |
| --- | --- | --- | --: | --- |
| incompressible, 8 cores | 5.4, 5.5, 5.5 | 6.6, 6.2, 6.8 | 1.20 | 14.1, 16.0, 16.9 |
| 16 | 5.6, 5.3, 5.4 | 6.4, 7.6, 7.6 | 1.41 | 18.7, 16.5, 17.3 |
| 32 | 5.1, 5.2, 5.6 | 7.0, 5.9, 6.4 | 1.23 | 17.4, 16.8, 16.2 |
| BF16, 8 cores | 6.0, 5.7, 5.4 | 7.5, 7.4, 7.3 | 1.30 | |
| 16 | 6.3, 6.1, 6.6 | 7.8, 6.7, 8.5 | 1.24 | |
| 32 | 6.2, 6.2, 7.0 | 8.5, 8.2, 7.8 | 1.32 | |
| `hop.py`: one hop, incompressible, 32 cores | 13.1, 12.5, 11.8 | 14.0, 13.8, 14.3 | 1.12 | |
| reading storage, 16 cores | 15.0, 15.8, 14.5 | 15.2, 15.3, 14.4 | 1.01 | |
| restoring, 16 cores | 15.4, 16.6, 15.6 | 14.4, 17.2, 16.7 | 1.07 | |

The middle had at most 708 MB of its own.

`doctor` reckoned 0.15 CPU-s a GB for encryption, which with this processor's hashing would promise 8.5 GB/s on 8 cores and 17 on 32. With 0.35 the same arithmetic gives 6.7 and 13.5. It was not run on that machine.

## Not tried

- Storing the records in the hash's loop too, which could hide up to 8% of the CPU.
- Three machines with real cards. Only there does a middle node have its memory to itself.

## As 0.4.0 was released

The manual said this then.

These are for 12 GB with default flags, on loopback, on 32 virtual cores of an AMD EPYC that ran nothing else. Release builds of 0.3.0 (02c03792) and of 0.4.0 (c62803f2, with [two later changes](many-chunks.md)) ran in turn, and every run is shown.

| the relay's cores | 0.4.0, GB/s | CPU-seconds a GB | 0.3.0, GB/s | CPU-seconds a GB |
| --: | --- | --- | --- | --- |
| 8 | **1.9, 1.6, 1.8** | 1.00, 1.07, 0.98 | 5.6, 4.9, 4.7 | 1.35, 1.44, 1.36 |
| 32 | **2.0**, 6.0, 5.0 | 1.30, 1.46, 1.42 | 5.6, 5.1, 6.0 | 2.02, 2.09, 1.91 |

**The bold runs lost about 4.5 s to [a stall](many-chunks.md#the-stall) that has since been fixed.** With its fix, three runs on 8 cores gave 7.2, 7.1 and 7.0 GB/s, in turn with 2.2, 2.0 and 2.4 without it, on a machine that had other work. Four later runs, beside builds and with no control, gave only 2.5 to 3.8. The fix has not been timed on an idle machine.
An earlier build, ca4d4d1d, had no such run, and shows what the cores can do. Each figure is the median of three runs, with their range.

| the relay's cores | incompressible, GB/s | CPU-seconds a GB | BF16, GB/s | CPU-seconds a GB |
| --: | --- | --: | --- | --: |
| 8 | 6.6 (6.2 to 6.8) | 1.04 | 7.4 (7.3 to 7.5) | 0.96 |
| 16 | 7.6 (6.4 to 7.6) | 1.41 | 7.8 (6.7 to 8.5) | 1.28 |
| 32 | 6.4 (5.9 to 7.0) | 1.53 | 8.2 (7.8 to 8.5) | 1.23 |

Its two neighbours run on the same machine, so beyond 8 cores the table shows that machine's limit. A bare TCP chain gets 13 GB/s there. One hop alone moves 14.0 GB/s (13.8 to 14.3) on all 32 cores, and Gloo 16.8 (16.2 to 17.4).

With [153,000 chunks](many-chunks.md), in turn:

| | busiest thread, CPU-seconds | all of an agent's threads | slowest load, seconds |
| --- | --- | --- | --- |
| 0.4.0 | 2.8, 3.0, 2.8 | 9.1, 9.7, 9.3 | 14.4, 14.1, 14.0 |
| the same, starting over 4 s | 3.1, 3.1, 2.9 | 9.8, 9.6, 8.8 | 13.9, 13.8, 13.7 |
| 0.3.0 | 19.7, 19.7, 22.3 | 17.7, 17.4, 19.3 | 25.5, 23.1, 26.0 |
