# A middle node by itself

## The problem

A middle relayed 6.8 GB/s on 8 cores, at 1.1 CPU-s a GB, and over a third of that was in no one function. The goals were 10 GB/s with real neighbours. Between cheap ones they were 12.5 on 10 cores, and on 32 four fifths of a bare relay.

**All three are missed.** Between cheap neighbours a GB costs about 7% less. With real ones nothing was gained, and in each of three sittings the new build's median was lower, by 1 to 6%.

Figures are from 32 virtual Zen 3 cores at 3.2 GHz, with Linux 6.18 and no LTO, unless they say Zen 5, which was a crowded machine. Each sitting had a fresh machine, and runs of one build differ by a tenth.

## In turn with 2571b83c

GB/s of a whole load, with default flags and every byte compared. In brackets is the median of the middle's CPU-s a GB.

| | goal | 2571b83c | new | its commit |
| --- | --: | --- | --- | --- |
| real neighbours, 8 cores, 12 GB | 10 | 7.1, 6.7, 6.9 (1.07) | **7.1, 6.4, 6.7** (1.09) | cc1b14b3 |
| the same | | 7.3, 7.1, 7.0 (1.05) | **6.2, 6.7, 6.7** (1.13) | ca987d8d |
| the same | | 7.4, 7.0, 7.7 (0.99) | **6.7, 7.3, 7.3** (1.02) | 83359073 |
| the same, BF16 | | 8.3, 7.7, 7.9 (0.94) | 8.0, 7.8, 8.0 (0.93) | 83359073 |
| cheap neighbours, 8 cores, 20 GB | | 8.4, 8.0, 8.4 (0.91) | 9.2, 9.2, 8.8 (0.83) | ca987d8d |
| the same | | 8.4, 8.1, 8.5 (0.90) | 8.9, 9.1, 8.8 (0.86) | 83359073 |
| 10 cores | 12.5 | 9.8, 10.1, 9.6 (0.94) | 10.3, 10.7, **9.3** (0.91) | ca987d8d |
| the same | | 9.8, 9.1, 9.9 (0.95) | 10.9, 10.4, 10.0 (0.90) | 83359073 |
| 32 cores | 21.8 | 16.9, 16.9, 16.6 (1.22) | 16.1, 17.4, 17.4 (1.16) | 83359073 |
| a bare relay on 8; 10; 32 | | | 18.5, 18.4, 19.5; 22.7, 22.3, 23.1; 25.4, 27.2, 28.8 | |
| one hop, 16 cores, 8 GB | | 11.9, 11.6, 11.8 | 10.9, 11.5, 12.2 | 83359073 |
| the same | | 11.7, 12.4, 11.6 | 12.0, **9.4**, 12.4 | ca987d8d |
| each flow paced to 5 Gb/s | | 9.0, 9.8, 8.8 | **8.5, 9.2, 8.5** | ca987d8d |
| chunks of 32 KiB | | 1.9 (4.71) | 1.9 (4.58) | 83359073 |
| reading storage | | 19.0, 18.6, 16.7 | 16.4, 18.4, 19.6 | 83359073 |
| restoring | | 18.1, 17.6, 16.2 | 18.1, 16.9, 18.0 | 83359073 |

**None of these is quite the code that was kept.** All three corked every long answer, and ca987d8d and 83359073 read 512 KiB at a time. Both were withdrawn because of the bold rows. What was kept ran only as a switch, in the sitting [below](#corks).

A load loses about 0.1 s to its start, and 0.18 s on 32 cores. From a tenth of the load to nine tenths, the new build ran at 9.6 GB/s on 8 cores, 11.1 on 10, and 21.0 on 32, which is 0.77 of a bare relay.

A chain of three held 27 GB, about the most that 128 GB allow. The same agents loaded it 15 times, at 7.5 to 8.5 GB/s, with no drift and every byte right. The middle had 316 to 700 MB of its own.

**Not checked:** the outside scenarios of line rate, 100 Gb/s and 25 Gb/s, whose runs failed for want of tools and then of disk; 400 scaled agents; far links; and ARM64, whose code in the hash did not change.

## The roofline

Between cheap neighbours on 8 cores, by `--account`:

| | CPU-ms a GB, before | after | cycles a byte, after | passes over memory |
| --- | --: | --: | --: | --: |
| hashing, and storing to the tier | 276 | 249 | 0.80 | 1 |
| zeroing the tier's pages | 80 | 83 | 0.27 | 1 |
| the copy from the socket | 75 | 80 | 0.26 | 1 |
| keeping the records | 60 | 62 | 0.20 | 1 |
| opening them | 38 | 42 | 0.13 | 0 |
| the rest of receiving TCP | 115 | 97 | 0.31 | 0 |
| sending TCP | 170 | 122 | 0.39 | 0 |
| all, with wake-ups and our own code | 910 | 830 | 2.7 | 4 |

A card would add two passes. A bare relay costs 400, and the hash and cipher alone add 270. So this design's floor is about 0.67, or 12 GB/s on 8 cores, and 12.5 on 10 needs 0.75 once the start is counted.

**Memory stands in the way.** With real neighbours the same zeroing costs 130 to 160, the copy 120 to 160, and the records 80 to 100. On 32 cores they rise as much. Our four passes at 21 GB/s are 84 GB/s, of [about 90](middle-rate.md#the-roofline).

## What was kept

**AVX2's rounds have their registers by hand.** The compiler stored state about a hundred times for each block. Of 420 generated schedules, the best put each column a step behind the last and keeps one word in memory.
In the cache, 258 ms a GB became 229, and 260 became 235 with the store. Fourteen ways of coaxing the compiler, with volatile words and empty assembly, left about as many stores. AVX-512 is unchanged.

**A record is kept after it is opened,** which was 10 ms a GB cheaper while reads were 512 KiB. It was not timed with today's.

### Corks

`sendfile` hands TCP 64 KiB at a time, and each acknowledgement sent off the remainder. On Zen 5, one stream had 26.5 packets a MB, and 15.5 with `TCP_CORK`. By itself, between cheap neighbours, that took 0.93 to 0.88.

Corking what a holder seals afresh seemed to raise its cost from 0.50 to 0.57, so only a parcel that goes on is corked. This sitting's host withheld 716 CPU-s, and eased as it went, which favours the later rows:

| GB/s | real neighbours, 8 cores | paced flows |
| --- | --- | --- |
| 2571b83c | 4.9, 5.8, 6.3 | 7.1, 7.2, 7.8 |
| no cork | 5.1, 6.1, 6.6 | 7.6, 7.6, 8.1 |
| every long answer | 5.9, 5.8, 6.6 | 7.2, 7.8, 8.1 |
| **only what goes on** | 6.0, 6.1, 6.8 | 7.8, 7.9, 8.2 |
| every one, and reads of 512 KiB | 6.3, 6.5, 7.0 | |

## What lost

[middle-alone-switches.patch](middle-alone-switches.patch) has the first switches and the probes. [middle-alone-fused.patch](middle-alone-fused.patch) has the first row, whole and tested.

| | result |
| --- | --- |
| Storing the records in the hash's loop | We had reckoned on 60 to 90 ms. It saved about 10, in six pairs that ranged from 41 saved to 27 lost. A core writes one stream for free, and not two. Bursts and prefetches changed nothing. |
| Storing them between the cipher's steps | 8 ms saved with cheap neighbours, and 30 with real ones, once each. |
| Reads of 512 KiB to 1 MiB | 20 ms less for acknowledgements, and as much more for keeping, since they overflow a core's cache. |
| A pipe of 1 MiB for `sendfile` | 8 ms, for two more descriptors a stream. |
| `vmsplice`; `MSG_ZEROCOPY` | On Zen 5, no better than that pipe; and twice the cost, since loopback copies. |
| Ordinary stores, over zeros that may still be cached | 0.81 against 0.89 between cheap neighbours, but 1.24 against 1.12 with real ones, and 1.37 against 1.25 on 32 cores. |
| Fewer fences | Nothing. |
| 16 streams on 32 cores | The same rate for 14% less CPU. A server with more memory channels would want the 24. |
| `pwrite` of whole huge pages, which this kernel then does not zero | In a probe on 16 threads, 40 to 46 GB/s against 32, if each has its own file. **In one file it is 11,** under the inode's lock. |

The last is the only way that we found to drop a pass. It needs the chunks in flight to lie in different files, and a kernel that does not zero at allocation.

`doctor` still reckons 6.8 GB/s for 8 such cores. That is what real neighbours give, so its constants stay.
