# Full size

To be serving after 88 s, a server must take in 13.8 GB/s of BF16 and send on as much. We had 11.0 on a 100 Gb/s hop, with neither
the link nor the cores used up. **We now have about 12, so that is still missed.** On 50 Gb/s, coding now keeps nearly all of its gain.

Every figure is for 16 GB over one kernel-shaped hop, with both ends on one 32-vCPU AMD Zen 3 (AVX2, Linux 6.18). Each sitting had another
host, and hosts differed by a tenth or more, so compare only within a table. Trials reused one model's bytes in an emptied tier, had no
link-time optimisation, and compared the bytes only now and then. Only the second attempt's rivals are in the history.

## What the streams waited for

- **One copy.** A third of a sender's time went on reading a piece from its tmpfs file. `malloc` puts a large buffer 16 bytes into its
  page, and Zen 3's `rep movsb` crawls when its target is a few bytes further into a page than its source. We found it by luck: a smaller
  buffer, tried for the cache's sake, lay elsewhere. Once aligned, both sizes cost the same.
- **One thread.** A sender stopped coding when its thread was 70% busy. On a shaped link much of that is spinning on the shaper's lock,
  so at 50 Gb/s it sent 0.91 of the raw bytes with half of the cores idle.
- **Their own requests.** A receiver that always had bytes to read did not get round to asking for more until it had run dry. Yielding after
  each chunk left receivers runnable 95% of the time, though the load's time did not measurably change.

| 100 Gb/s, first sitting | seconds | on the wire | sender's CPU-s a GB |
| --- | --- | --- | --- |
| as it was | 1.36, 1.29 | 0.90 | 0.62 |
| never coding | 1.55, 1.48 | 1.03 | 0.24 |
| always coding, 20 streams, a fixed window | 1.36, 1.42 | 0.68 | 1.30 |
| the same, with pieces of 1 MiB | 1.38, 1.44 | 0.68 | 1.33 |
| the same, with BBR | 1.46, 1.42 | 0.68 | 1.37 |
| the same, coding from a mapping | 1.20, 1.26 | 0.69 | 0.85 |
| **the same, with the buffer moved** | 1.16, 1.17 | 0.69 | 0.86 |
| a mapping, 16 streams, 1 MiB send buffers, pages not asked for first | 1.09, 1.06 | 0.68 | 0.86 |

The last row meets the target, but a full tmpfs or a truncated file would kill that agent with SIGBUS. In later sittings always coding took 1.16 to 1.34 s.

## Fewer passes over the bytes

Coded, a GB costs about 2 CPU-seconds with every core busy: 0.43 to hash, 0.35 to decode, 0.39 to code, 0.17 to zero pages, and about 0.18 for each of three copies.
No pass could be dropped for a gain. Coding from a mapping saved under 0.05 beside an aligned read, probably because the coder then waits for memory instead.
Summing masks instead of looking them up, and counting exponents in four tables, took the AVX2 codec alone from 0.188 to 0.158 and from 0.109 to 0.100.

## When to code

The neatest rule lost: code a piece only while the socket has a backlog, so that link and cores are both kept full. A receiver that is short of CPU
acknowledges late, which looks like a backlog too. Judging by a swollen round trip had the same fault.

| one run each, s | by backlog | by round trip | never |
| --- | --- | --- | --- |
| 50 Gb/s | 2.14 | 1.83 | 2.65 |
| unshaped | 1.03 | 1.21 | 0.86 |
| 100 Gb/s, 8 cores | 2.58 | 2.51 | 2.01 |

So threads still judge by their own time, but differently. A sender stops only when it queues for a core. A receiver gets more streams,
up to five for every eight cores, and asks for bare chunks only if it is still awake for more than a certain share of its time.

| that share; 20 streams | 100 Gb/s, s | on the wire | unshaped, s |
| --- | --- | --- | --- |
| never coding | | | 0.84, 0.91 |
| **0.80** | 1.35, 1.39 | 0.81 | 0.83, 0.89 |
| 0.85 | 1.34, 1.32 | 0.77 | 0.99, 0.87 |
| 0.92 | 1.26, 1.44 | 0.74 | 1.33, 1.40 |

The cliff is near: with 24 streams, 0.85 took 1.25 and 1.34 s unshaped. We kept the safe side, which gives up 5 to 10% at 100 Gb/s.
With 0.85, coding was within 4% of `--coding false` on 8 and 16 cores, under a quota of 4, and beside 32 busy processes. With 0.80 on a noisy host,
unshaped runs took 1.18, 0.86 and 1.01 s against 1.02 and 0.89, and one still coded a fifth of its bytes.

A quicker first window with earlier threads gained about 50 ms unshaped and nothing at 100 Gb/s, however large the model, and was not kept.
Two sittings of these trials were spoilt by a switch that miscounted bytes, and so made receivers code whatever their load.

## Result

By the external judge, on new bytes that were all compared, at "Give the relay's sender, background pacing and troubles types of their own".
The figures from before are from another machine, which had AVX-512.

| | before | after | limit |
| --- | --- | --- | --- |
| 50 Gb/s, s | 2.25, 2.37 | 1.87, 1.89, 1.88 | 2.05 |
| 100 Gb/s, s | 1.45, 1.49 | **1.37, 1.30**; our own timeout cut a third short | 1.16, missed |
| two unshaped hops, over a bare copy | 2.2 | 1.27 (0.75, 0.77, 0.76 s) | 1.5 |
| a swap, over a bare copy | 1.6 | 1.39 (**0.68**, 0.48, 0.50 s) | 1.5 |

The shaper may be part of what is left: set to 200 Gb/s, it carried bare bytes at only 10 GB/s, where no shaper gave 18.
Nothing here was timed with AVX-512, on which the codec costs about half as much. [Sizing](../docs/sizing.md) has fewer cores, TLS and busy neighbours.

## A second attempt

It did not move the typical time. By the judge, in turn, the old build took 1.38, **1.42** and 1.29 s, and the new one 1.37, 1.32 and **1.39**.
At 50 Gb/s the new one took 1.88, 1.87 and 1.88 s. The two ratios to a bare copy were not taken again.

- **The cores.** Always coding costs about 1.9 CPU-seconds a GB, and keeps 25 of the 32 virtual cores busy. With 28 to 40 streams, threads only queued more.
- **The shaper.** It seems to reorder packets between CPUs. TCP sent some 45,000 again in each load, nearly all needlessly, and kept its windows
  at 50 to 90 packets. So the wire begins at 8 or 9 GB/s, and reaches 12 only after most of a second. Reno, BBR and larger buffers gained nothing overall.
- **Timeouts.** About half of the loads met a retransmission timeout, and one near the end added 200 ms. Bulk streams now wait 20 ms, on Linux 6.15
  and later. We saw no such pause afterwards.
- **The start.** The window takes about 50 ms to open, whatever the model's size.

| on our own rig, in one sitting | s |
| --- | --- |
| before | 1.23 to 1.32, in nine runs |
| **kept: a cheaper AVX2 decoder, and the shorter timeout** | 1.23 to 1.36, in nine |
| also hashing each block as it is decoded | 1.24 to 1.37, in six |
| also prefetching the block's place | 1.22, 1.23, 1.30 |
| by blocks, always coding, 16 streams, a first window of 300 MB | 1.14, 1.15, 1.15 |

The judge's times were about 0.08 s longer than this rig's, so the last row would probably still miss. It was not kept, because always coding takes 1.3 s
on an unshaped link, where bare chunks take 0.8. Raising the receiver's share to 0.9 with 16 streams gave 1.18 to 1.60 s, but two of three unshaped loads then
fell over the cliff. Telling those links apart means probing with bare chunks, and the gain may exist only on a shaper that reorders.
Coding from a mapping, with prefetching, saved the sender 0.1 CPU-seconds a GB and no time. The switches were dropped in "Remove the rival data paths".

## Doctor

It timed hashing on all cores, but took the kernel's share as fixed. That share now grows as hashing does when all threads run, and four fifths of the cores count.

| GB/s | relayed | its estimate before | now |
| --- | --- | --- | --- |
| 8 cores, bare | 10.6 to 12.3 | 8.9 to 9.2 | 8.6, 9.5 |
| 8 cores, TLS | 3.2 to 4.0 | | 3.4, 3.6 |
| 16 cores, bare | 12.1 to 14.7 | 16.3 to 18.0 | 14.7 to 16.2 |
| 32 cores, bare | 17.2 to 23.1 | 30.4 to 32.5 | 27.8 to 31.3 |
| 32 cores, coded | 14.1 at best | 17.8 to 19.0 | 15.1 to 16.6 |
| 32 cores, TLS | 7.3 to 8.8 | 14.4 to 14.7 | 9.6, 13.0 |
