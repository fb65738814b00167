# Storage's bytes, into the tier

## The problem
A chunk from storage was read into a buffer, copied to the tier, and hashed there. That copy was a tenth of a load's CPU on an AMD EPYC with 1 MiB of
cache for each core. On an Intel Xeon it had been measured at 0.12 to 0.17 CPU-s a GB, of 0.75.

The floor is the kernel's copy (0.05), zeroing the page (0.04) and the hash (0.11): 0.20 CPU-s a GB on this EPYC.

## Options
These are CPU-milliseconds a GB in the hash and the copy together, by `perf`, for 4 GB on four cores. The variants ran in turn, at a load of 35 to 60 on 32 cores.
Every byte was compared.

| | a directory in memory | packed | HTTP |
| --- | --- | --- | --- |
| copy, then hash | 150, 136 | 125, 129, 112 | 164, 195, 147 |
| the same, in pieces of 256 KiB for 1 MiB | 141, 135 | | |
| the hash's own pass stores the bytes | 139, 132 | **113, 106, 93** | **182, 177, 145** |
| **the same, in pieces of 256 KiB** | **121, 108** | | |
| `read` straight into the tier | 113, 120 | | |

**Reading straight into the tier gains nothing more, and is not safe.** A read that hangs in the kernel cannot be called back. It would keep its chunk from
every other source, against promise 4, or else land later on top of verified bytes.

Small pieces would cost a network mount more round trips, so a piece is small only if the one before came at 4 GB/s or more. A chunk's first is always 1 MiB.
That rule was added after the timings, so a chunk of 4 MiB should get three quarters of the row's gain.

## What it did not gain
We expected the fused pass alone to make the copy free. It does so only while the bytes are in the core's own cache. HTTP gained nothing that we could see.

A whole load's cost was lost in the noise. The medians of seven were 0.32 CPU-s a GB before (0.29 to 0.42), 0.34 with both changes (0.28 to 0.41), and 0.30 for the direct read (0.27 to 0.47).
For HTTP they were 0.54 (0.52 to 0.60) and 0.58 (0.47 to 0.66). Zeroing a page varied tenfold from run to run, in a virtual machine. No Xeon was timed.
