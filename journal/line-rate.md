# Line rate

640 GB in 90 s means that every node receives, verifies, stores and forwards 7.1 GB/s. The test is the external judge's
unshaped scenario: three agents in network namespaces on **one** machine, 8 GB of new bytes in 4 MiB chunks, tiers with
huge pages, every byte compared. One node reads storage; then two more load from it. The limits are 1.13 s and
1.2 CPU-seconds for each GB delivered. Unless said otherwise, figures are from 32-vCPU AMD EPYC virtual machines
(AVX2, BBR) that ran nothing else, and all runs are listed.

This file has the first three passes. [Readying pages](readying-pages.md) has the fourth, which replaced the second's `fallocate` and the limit of ten streams.

## Result of the first pass
| | before (`5e182c1`) | after (`50426ec`) |
| --- | --- | --- |
| two hops, s | 1.59, 1.56, 1.42 | 0.99, 0.95, 0.80 (8.1 to 10.0 GB/s) |
| CPU-s a GB | 1.39, 1.43, 1.32 | **1.21**, 1.14, 1.08 |
| heap, MB | 104, 87, 91 | 8, 8, 8 |
| from storage, s | 4.07, 4.14, 3.88 | 1.90, 1.83, 1.86 (4.3 GB/s) |
| from storage, CPU-s a GB | 1.09, 1.07, 1.03 | 0.83, 0.84, 0.81 |

So the time is met, and the CPU limit in two runs of three. The chain's scheduler also changed between these commits.
**12.5 GB/s through two hops was not reached** in this pass. The three agents keep about 21 of the 32 vCPUs busy, and a GB costs
0.85 CPU-s on one stream but 1.2 on twelve, probably because vCPUs share cores and memory. One hop alone took 0.69, 0.61 and 0.86 s
(9.4 to 13.2 GB/s) in the second round below. Nothing here crossed a real NIC, and TLS was not measured.
On an Intel machine busy with other work (load average 65), the same build took 1.02, 1.63 and 1.36 s, at 0.76, 1.28 and 0.91 CPU-s a GB.

## What the profile showed
- **Pages were zeroed on the agent's one control thread**, when a fetch was scheduled: a quarter of a CPU-second a GB, which
  capped a node near 4 GB/s however many streams it had. A slot now only claims its chunk, and whoever writes the first byte readies it.
- **Storage was read on that thread too**, into a buffer that was then copied. Bodies now stream into the slot, on up to four
  threads that exist only while 4 MiB or more is wanted at once. Each has its own client: a pooled connection is driven by the runtime that made it.
- **Half of a sender's time was BBR setting pacing timers** (17% of the data path).

## The rivals
All were behind a switch in `925cccd`, `3470853` and `2ac1913`; `50426ec` removed the losers. For these rounds the judge was changed to
reuse one model's bytes in emptied tiers, and to compare them once. Unless named: mapping, `sendfile`, 12 streams, quick start.

| first round | two hops, s | CPU-s a GB |
| --- | --- | --- |
| **as above** | 0.95, 1.01, 0.88 | 1.20, 1.26, 1.14 |
| the same again, last in each run | 0.88, 1.04, 0.91 | 1.15, 1.35, 1.17 |
| receive into a reused buffer, then `pwrite` | 1.29, 1.41, 1.39 | 1.76, 1.90, 1.89 |
| `send` from a mapping | 1.46, 1.48, 1.57 | 1.66, 1.73, 1.80 |
| 1 stream | 3.00, 3.32, 3.18 | 0.84, 0.93, 0.85 |
| 4 streams | 1.25, 1.38, 1.36 | 0.93, 1.03, 0.99 |
| 8 streams | 0.87, 1.01, 0.92 | 1.11, 1.24, 1.20 |
| 24 streams | 0.99, 1.11, 1.05 | 1.29, 1.44, 1.35 |
| reads of at most 256 KiB | 0.97, 1.14, 1.01 | 1.36, 1.49, 1.42 |
| **wake for 1 MiB**, not 256 KiB | 0.87, 0.94, 0.89 | 1.15, 1.27, 1.15 |
| no quick start | 0.95, 1.09, 0.90 | 1.19, 1.24, 1.17 |
| 4 KiB pages, no quick start | 2.94, 2.82, 2.65 | 3.32, 3.12, 3.05 |
| the same with `pwrite` | 4.18, 3.37, 3.47 | 3.43, 3.17, 3.43 |

| second round: 8 streams, on a noisy host | two hops, s | CPU-s a GB |
| --- | --- | --- |
| **zero 2 MiB ahead of the bytes** | 1.57, 0.96, 1.03 | 1.55, 1.10, 1.14 |
| zero the whole chunk first | 1.56, 1.09, 1.30 | 1.72, 1.21, 1.30 |
| send buffer fixed at 512 KiB | 1.56, 1.02, 1.51 | 1.78, 1.32, 1.73 |
| send buffer fixed at 4 MiB | 1.42, 1.07, 1.47 | 1.41, 1.12, 1.41 |
| wake for 256 KiB, quick start | 1.51, 0.93, 1.02 | 1.54, 1.13, 1.20 |
| wake for 256 KiB, no quick start | 1.62, 1.08, 1.15 | 1.56, 1.15, 1.21 |

From storage (nginx with two workers), 1, 4, 8 and 16 threads took 4.6 to 5.3, **1.5 to 1.8**, 1.8 to 1.9 and 1.8 s.
That server is probably the limit: sixteen `curl`s that threw the bytes away took 1.8 to 2.0 s from it, though on another, busy machine.

## Wrong guesses
- Writing whole huge pages spares the kernel zeroing them, so `pwrite` looked cheaper. It lost even with small pages. Writes to one
  file take turns on its lock, and the streams are usually all in one file.
- Switching a stream to CUBIC or Reno changed nothing, and the timers stayed in the profile. A socket that BBR has once started stays paced.
  With the choice made on the listener (`pacing.rs`) they left the profile; that change was not timed on its own.
- A quick start of the window (about one more chunk for each that lands) seemed harmless everywhere. One rack of 16 on 12.5 MB/s links did not
  mind (16.60, 16.49, 16.49 s against 16.61, 16.50, 16.48), but four racks on 2.5 MB/s links were slower in six pairs of seven, by about 0.1 s.
  It now applies only above 50 MB/s.

## The other extreme: 27 KB chunks
Each chunk paid for `madvise` and page faults, an `open` to mark it and another to serve it, and each file for `mmap` and `munmap`.
Chunks of up to 512 KiB are now gathered, verified and written with one `pwrite`; the marks stay open during a fill; and a sender keeps its last
file open until the next request or an eviction. With five fleets of 64 agents at once, mapping cost 35.9, 31.2 and 31.5 CPU-s a GB, and
writing 32.1, 28.5 and 29.2. The saved opens were not timed, and nor was any size between 32 KiB and 4 MiB, so the threshold is a guess.
File calls are now about a tenth of the profile. A third is sending and receiving packets, and the rest is user code with no hot spot.
Link-time optimisation with one codegen unit gave 31.7, 26.5 and 27.1.

## Second pass: the start of a load
The judge unchanged, old and new in turn:

| | before (`6fc1b0e`) | after (`49329f0`) |
| --- | --- | --- |
| two hops, s | 0.742, 0.782, 0.775, **0.906** | **0.692**, 0.639, 0.651, 0.665 |
| GB/s | 8.8 to 10.8 | 11.6 to 12.5 |
| CPU-s a GB | 0.99, 0.96, 0.96, **1.01** | 1.07, 1.07, 1.06, **1.09** |
| from storage, s | **1.81**, 1.65, 1.73, 1.73 | 1.68, 1.51, 1.61, **1.69** |

**12.5 GB/s was reached in one run of four**, counting from the launch of `run` to the reader's first line. A GB costs 9% more CPU than before,
so the margin under that limit is narrower. The three agents now keep about 26 of the 32 vCPUs busy over the whole wait, and a busy vCPU probably slows its neighbour.
On the Intel machine (AVX-512), shared with other work, a build without link-time optimisation took **1.03**, 0.70 and 0.52 s (7.8 to 15.3 GB/s) at
0.68, 0.72 and 0.79 CPU-s a GB. The load average after each was 214, 95 and 44. The old build was not run beside those.

### Where the time went
`--log-level info,chainload_relay=trace` logs each chunk as it is asked for and as it lands. One run, in GB/s for each 40 ms:

```text
before, first hop    2  8  1  7 10 11 11 12 12 12 13 13 12 11 10 10 11 11 11 12  2
before, second hop   0  3  4  9  9 11 12 10 11 12 12 10 11 12 11 11 12 11 11 12  6
after, first hop     3 13 13 14 14 14 14 13 14 14 14 13 14 14 13  9                   (12 streams, a later round)
after, second hop    1 12 15 13 13 13 14 12 12 13 13 14 13 14 14 14  0
```

The first guess, elections and the roll call, was wrong: planner, manifest and reservation together took 2 to 5 ms (on the Intel machine; 18 at worst).
Starting `run` and the reader takes 22 ms, and the tail is short. The loss was the ramp, 150 ms here and up to 0.9 s on the Intel machine, busy with other work and refilling emptied tiers. It had four causes.

- **The address space's lock.** `MADV_POPULATE_WRITE` zeroes pages while holding it for reading. Starting a thread or unmapping a finished file needs it for
  writing, so that waits for every stream, and every stream for it. It is worst on memory that a virtual machine has not touched lately, where zeroing
  a chunk took 10 to 20 ms of CPU instead of 1.3, and up to 40 ms on the clock. Now `fallocate` makes sure of a page, and a plain fault zeroes it under its own mapping's lock.
- **The descriptor table.** Streams take it past 64, 128 and 256 entries, and in a process with threads each doubling waits for an RCU grace period.
  It is now grown to 1,024 at the start. Both stalls were inferred from how the kernel works and from the switches below, not traced.
- **Slow streams earned no help.** A window is 30 ms of what the streams deliver, and a stream was added for each 8 MB of it, so under about 270 MB/s a stream
  the count hardly grew. After two streams, 4 MB now suffices; a slow link never gets that far.
- **Offers were batched too soon.** Until a node had measured its pace, which takes 450 ms, five chunks in hand passed for plenty. The second hop asked for
  batches and ran dry until the next tick. Links above 50 MB/s now go by their own rate. The simulator's scaled seeds and shapes print exactly what they did.

### The rivals
Behind switches in `fdb16bb` and `6717f40`; `49329f0` removed them. The judge was changed to repeat the relayed phase with restarted agents and emptied tiers, on
repetitive bytes that its reader did not compare, and the build had no link-time optimisation. Six runs each: the median, and the range.
Each run began with an extra repeat of its table's first row, left out as a warm-up (0.79 to 1.04 s, and 0.67 to 0.74).

| 12 streams unless named; bold rows add up | two hops, s | CPU-s a GB |
| --- | --- | --- |
| as before | 0.83 (0.80 to 0.93) | 1.11 (1.08 to 1.16) |
| **descriptor table grown early** | 0.82 (0.76 to 0.88) | 1.12 (1.07 to 1.17) |
| **zeroing by a plain fault** | 0.78 (0.75 to 0.85) | 1.09 (1.08 to 1.14) |
| **a stream for each 4 MB** | 0.76 (0.73 to 1.00) | 1.10 (1.08 to 1.39) |
| 16 streams | 0.74 (0.70 to 0.87) | 1.17 (1.13 to 1.34) |
| 16 streams, without the early table | 0.85 (0.80 to 0.91) | 1.18 (1.14 to 1.22) |
| 16 streams, without the plain fault | 0.83 (0.78 to 0.85) | 1.17 (1.12 to 1.24) |
| 16 streams, reads of at most 512 KiB | 0.78 (0.73 to 0.88) | 1.26 (1.21 to 1.40) |
| 20 streams | 0.75 (0.72 to 0.84) | 1.18 (1.13 to 1.22) |

| a second round, from the fourth row | two hops, s | CPU-s a GB |
| --- | --- | --- |
| as that row | 0.72 (0.64 to 0.75) | 1.05 (0.95 to 1.09) |
| **unbatched offers**, as in all below | 0.69 (0.63 to 0.71) | 1.04 (0.97 to 1.09) |
| chunks dealt late, 8 MB to a stream | 0.69 (0.66 to 0.75) | 1.05 (0.98 to 1.13) |
| chunks dealt late, 16 MB to a stream | 0.69 (0.62 to 0.76) | 1.03 (0.96 to 1.19) |
| wake for 2 MiB | 0.70 (0.66 to 0.71) | 1.05 (0.99 to 1.09) |
| 10 streams | 0.72 (0.69 to 0.80) | 0.96 (0.91 to 1.06) |
| **14 streams** | 0.66 (0.62 to 0.75) | 1.08 (1.02 to 1.21) |
| 16 streams | 0.64 (0.63 to 0.68) | 1.11 (1.09 to 1.15) |

Fourteen streams were kept at first: sixteen were hardly faster and cost more CPU. Even so, one of the six runs with fourteen was over the CPU limit, at 1.21.
Ten would give the most room under that limit, but at about 1.1 GB/s each they cannot fill a 100 Gb/s link.
Then, on a slower machine of the same kind, fourteen took 1.29, 1.18 and 1.26 CPU-s a GB. The limit matters more than the last
tenth of the link, so 87229ba went to ten.

### What is left
The machine is now short of CPU. Of 16.7 CPU-s in one profiled run, BLAKE3 took 33%, the copy out of the socket 17%, zeroing pages 14%, and the
agents' own threads about 3%. The rest is TCP and the bridge, with no function above 1.1%. Two ways round the zeroing were tried in a throwaway program, not kept:

- **Gather a huge page in a buffer and `pwrite` it**, with every stream in a file of its own so that no lock is shared. The second copy costs what the zeroing did
  (0.19 s a GB). Receivers used 0.79 to 0.85 CPU-s a GB against 0.86 to 0.92, and moved 22 to 25 GB/s in all against 18 to 19, though that rival still populated under the lock.
  It would need chunks to be fetched across files instead of in order, so it was not built until the third pass.
- **`splice` from the socket to the file**, which would copy once and zero nothing, needs a whole huge page in the pipe. By default a pipe may be only 1 MiB, and that filled up first.

## Third pass: nothing kept
The aim was 12.5 GB/s (0.64 s) in every run, well under the CPU limit. **No design reached it.** The best took 0.66 s in the median, little better than
two more streams do alone, and was worse on a model of four files.

Builds had no link-time optimisation. Unless said otherwise the judge was changed as in the second pass, and a figure is a median with its range.
Each table is from a machine of its own, and the same code ranged from 0.67 to 0.99 s on one of them, so compare only within a table.
The rivals were timed on `41862e1`; `7aeaa34` and `b0fc150` hold the same switches, and `ddf0d79` removed them.

### Where the time goes
On the Intel machine, in one profile, zeroing took 27% of the streams' time, BLAKE3 27%, the copy out of the socket 20%, and the senders 12%.
A sender gets about one acknowledgement for seven packets, so there are few to save. Of the 22 ms around a load, 5 to 10 pass before the agent starts to fetch and
about 11 are the judge's reader starting. The 51st chunk lands after 90 to 130 ms there, because fresh memory takes 5 ms a huge page to zero instead of 0.3.
The first few chunks are received on the agent's own thread, which meanwhile neither asks for more nor offers what has landed.

### A quicker start, and socket settings
A *quicker start* sizes the window, for a link's first 60 ms, by twice the rate seen so far. With *early threads*, even the first stream of large chunks has a thread, and
every 4 MB queued earns another.

| six runs each, in a fixed order | two hops, s | CPU-s a GB |
| --- | --- | --- |
| as it is | 0.74 (0.68 to 0.81) | 0.99 (0.92 to 1.05) |
| 14 streams | 0.69 (0.62 to 0.72) | 1.09 (1.05 to 1.13) |
| a thread for the first stream | 0.73 (0.70 to 0.76) | 0.99 (0.92 to 1.03) |
| quicker start, early threads | 0.72 (0.68 to 0.74) | 0.98 (0.95 to 1.00) |
| the same, by the rate seen and not twice it | 0.72 (0.67 to 0.74) | 1.00 (0.93 to 1.02) |
| quicker start, early threads, 12 streams | 0.70 (0.66 to 0.83) | 1.06 (1.02 to 1.09) |
| no populating after the fault | 0.72 (0.68 to 0.79) | 0.96 (0.93 to 1.02) |
| receive buffer set to 4 MiB | 0.73 (0.68 to 0.77) | 0.97 (0.93 to 1.02) |
| send buffer set to 1 MiB | 0.71 (0.68 to 0.80) | 1.01 (0.97 to 1.06) |
| wake for 2 MiB | 0.75 (0.73 to 0.85) | 1.00 (0.98 to 1.07) |

| 18 runs each, shuffled, on a noisy host | two hops, s | CPU-s a GB |
| --- | --- | --- |
| as it is | 0.81 (0.67 to 0.99) | 1.04 (0.93 to 1.08) |
| 12 streams | 0.76 (0.71 to 0.87) | 1.09 (1.06 to 1.12) |
| quicker start | 0.79 (0.68 to 0.85) | 1.04 (0.92 to 1.08) |
| quicker start, early threads | 0.78 (0.72 to 0.90) | 1.05 (0.98 to 1.13) |
| no populating after the fault | 0.80 (0.66 to 0.88) | 1.05 (0.90 to 1.12) |
| receive buffer set to 4 MiB | 0.79 (0.70 to 0.91) | 1.04 (0.95 to 1.10) |
| send buffer set to 1 MiB | 0.79 (0.67 to 0.95) | 1.07 (0.97 to 1.14) |
| the last four together | 0.76 (0.65 to 0.86) | 1.07 (0.96 to 1.13) |
| reads of 256 KiB, to hash them from L2 | 0.88 (0.69 to 0.97) | 1.14 (0.92 to 1.20) |

The quicker start gained 2, 5 and 2% in this table, the one before and the next. That is 15 to 40 ms, however large the model. On the Intel machine, busy with other work, it brought the
51st chunk forward from 79 to 67 ms (medians of twelve), and the totals were lost in noise. The four small changes together gained 4 to 6% in time and cost 2 to 4% in CPU,
much as more streams do. Reads that fit L2 were the wrong guess: they cost a tenth more CPU, and why was not found.

### Writing whole huge pages
A stream gathers 2 MiB in a buffer, hashes it there and writes it with one `pwrite`, so nothing is zeroed. Chunks are fetched across files, since writes to one file take turns.

| 21 runs each, shuffled; 16 files, 10 streams | two hops, s | CPU-s a GB |
| --- | --- | --- |
| as it is | 0.74 (0.68 to 0.80) | 1.00 (0.94 to 1.08) |
| quicker start, early threads | 0.73 (0.66 to 0.80) | 1.00 (0.92 to 1.11) |
| the four small changes | 0.71 (0.65 to 0.77) | 1.04 (0.95 to 1.11) |
| across files, into the mapping | 0.74 (0.68 to 0.82) | 1.01 (0.91 to 1.08) |
| across files, whole pages | 0.70 (0.66 to 0.78) | 0.93 (0.88 to 1.03) |
| the same, quicker start, early threads | 0.69 (0.64 to 0.76) | 0.94 (0.87 to 1.02) |

That is 6% of the time and 7% of the CPU, but only with many files. With the streams in one file it took 1.75 s and 1.53 CPU-s a GB (one run, Intel).
So `292acd1` built a form meant to suit any model: whole pages while at most three chunks of a file are being written and otherwise the mapping, sixteen files in turn on a quick
link inside a domain, and twelve streams to spend the saving. It was timed in turn with its parent, on top of `7d798b3`:

| | before: s | before: CPU-s a GB | after: s | after: CPU-s a GB |
| --- | --- | --- | --- | --- |
| the judge unchanged | 0.726, 0.737, 0.690 | 1.01, 1.01, 0.96 | 0.688, 0.635, 0.704 | 1.05, 0.96, 1.07 |
| 16 files, nine runs | 0.72 (0.68 to 0.81) | 0.98 (0.91 to 1.07) | 0.66 (0.62 to 0.76) | 1.00 (0.93 to 1.12) |
| 4 files, nine runs | 0.73 (0.69 to 0.80) | 1.00 (0.91 to 1.08) | 0.73 (0.69 to 0.90) | 1.10 (1.04 to 1.31) |
| 1 file, nine runs | 0.72 (0.66 to 0.77) | 0.96 (0.91 to 1.04) | 0.66 (0.63 to 0.74) | 1.00 (0.95 to 1.14) |

With one file nearly every chunk goes through the mapping, so that row is twelve streams alone, and it gains as much as sixteen files do. With four files the new form is no faster,
costs a tenth more CPU, and was **over the limit in three runs of nine**, all in one sitting. Probably the two kinds of writer wait for each other, since `fallocate` takes the file's lock too; that was not profiled.
The heap grew from 6 MB to between 33 and 59 with several files. The simulator's 640 GB restart was unmoved (52.4 s in three seeds, before and after). `97ef146` removed it.

### Why ten streams stay
Twelve buy 6 to 8% of the time for 3 to 5% more CPU, and still miss 0.64 s in most runs. On the slower machine where fourteen took up to 1.29 CPU-s a GB, twelve would be near the limit (extrapolated).
Fourteen, with 40% more threads than ten, gained 6%, so it is the one machine that holds both hops back, and a count that followed the link would only run into the same wall; that was not built.
