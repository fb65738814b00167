# A lock, and a hash that stores

## The problem

After [the last pass](hop-passes.md) an encrypted hop gave 7.8, 10.1 and 11.9 GB/s on 8, 16 and 32 cores, while a GB's cost rose from 0.96 CPU-s to 1.8.
That looked like contention or memory traffic. It was some of the first and mostly the second. The aim was still twice 0.2.0 on 8 cores and on 16, at 0.75.

**We reached 2.2 times on 8 cores, at 0.95, and 1.8 times on 16, at 1.32. So only the first ratio is met,** and mostly because 0.2.0 was slower on this host: our own medians there barely moved. On 32 cores they rose by 15%.

Unless it says Zen 5, each figure is from `testing/machines/hop.py`, with 8 GB of BF16, on a machine of its own with 32 virtual Zen 3 cores, without LTO.
Each sitting had another host, so compare only within one. [hop-fused.patch](hop-fused.patch) has every switch and the probes, and applies to 359b90c7.
Its `schedule.py` writes the two files of assembly.

## What the probes showed

| CPU-ms a GB, one profile each | 8 cores | 32 |
| --- | --: | --: |
| hashing | 245 | 332 |
| the cipher, both ways | 66 | 130 |
| reading the tier, and encoding | 92 | 210 |
| the sockets' two copies | 128 | 340 |
| zeroing pages | 77 | 184 |
| decoding into the tier | 61 | 134 |

Whatever touches memory costs over twice as much on 32 cores, and no spinning lock shows. A lock that sleeps is in no profile, so we also sampled each thread's `wchan`.
The receivers spent 11% of their time waiting for the address space's lock, and 5% for our own.
A timeline of the tier's size showed that 8 GB lose about 50 ms to their start and 12 ms to their end. Between a tenth and nine tenths, a load of 14.2 GB/s ran at 15.9.

## Each change

**Pages are zeroed without the address space's lock.** `MADV_POPULATE_WRITE` holds it for reading while it zeroes 2 MiB. Each thread that starts, and each file that is mapped, wants it for writing, and everyone queues behind that.
A page fault locks only its own mapping. We had [refused a bare touch](readying-pages.md) because it is a SIGBUS on a full tmpfs, but the agent has since gained a handler for that.
So it touches the page, maps the file there again if the handler ran, and then populates as before, which now finds the page or gives the error.

| first sitting, 32 cores | GB/s | CPU-s a GB | waiting for that lock; for ours |
| --- | --- | --- | --- |
| populate | 12.4, 12.9, 12.9 | 1.64, 1.72, 1.71 | 11%; 5% |
| **touch first** | 14.2, 13.9, **12.3** | 1.81, 1.79, 2.05 | 3%; 3% |

**A block is decoded in the core's cache, and the hash's loop stores it.** Decoding into the tier waited for each line to be read before it overwrote it. Now 64 KiB are decoded into a buffer, and
`crates/hash` copies them with non-temporal stores between BLAKE3's rounds. The crate cannot do that, so the loop is ours, and a test compares it with the crate.
The same stores as a pass of their own had [gained nothing](hop-passes.md#what-lost).

| second sitting: GB/s (CPU-s a GB) | 8 cores | 32 | CPU-ms to decode and hash, on 8; on 32 |
| --- | --- | --- | --- |
| the crate | 8.1 (0.93) | 11.9 (2.15) | 286; 535 |
| our loop, and nothing else | 7.7 (0.99) | 11.7 (2.16) | 292; not profiled |
| a block at a time into the tier, while the loop fetches the next | 8.5 (0.90) | 12.3 (2.06) | 267; 400 |
| **a block at a time, stored by the loop** | 9.0 (0.84) | 13.1 (1.97) | 272; 406, both with the hint below |

**Those are single runs.** In the next three rounds the machine waited 378 to 535 CPU-s for its host. The last row then had 4.4, 5.8 and 5.9 GB/s on 8 cores against the crate's 4.3, 5.8 and 5.4,
and 5.9, 8.1 and 5.8 on 32 against 5.7, 6.4 and 6.3.

With AVX-512 the loop hashes two vectors of leaves side by side. In the cache of a busy Zen 5 it took 0.097 and 0.084 CPU-s a GB, against the crate's 0.129 and 0.114.

What is hashed is now the buffer, and not the tier's page. Root could always write to a page just after it was hashed, and the same watch covers both.
Chunks under 1 MiB, and ARM64, keep the crate and get no buffer. Bare bytes still arrive in the tier.

## In turn with 0.2.0

This was 92c09b8e. In its three runs the machine waited 69, 0.4 and at most 12 CPU-s for its host, and in 0.2.0's, 41, 23 and 2.

| GB/s (CPU-s a GB) | 0.2.0 | new |
| --- | --- | --- |
| encrypted, 8 cores | 3.4, 3.7, 3.6 (2.08, 1.95, 2.02) | 6.8, 8.8, 7.9 (1.09, 0.85, 0.95) |
| 16 | 5.6, 4.8, 5.7 (2.33, 2.35, 2.40) | 9.2, 10.3, 12.0 (1.39, 1.32, 1.17) |
| 32 | 6.2, 6.5, 6.8 (2.44, 2.48, 2.64) | 9.5, 13.7, 13.7 (1.60, 1.83, 1.80) |
| 32, each flow paced to 5 Gb/s | 6.9, 7.3, 7.0 | 7.8, 12.4, 12.1 |
| in the clear, 8 cores | 9.1, 9.1, 8.1 | 9.6, 12.2, 12.6 |
| 16 | 9.3, 15.5, 12.8 | 11.2, 16.9, 16.1 |
| restoring, 16 cores | 6.0, 6.9, 6.9 | 14.9, 16.6, 15.8 (0.71, 0.70, 0.79) |

A restore now uses the storing loop too. That was not timed alone, and its median is the last pass's.

An outside check moved 16 GB over shaped links, once each. At 50 Gb/s it took 1.86 s, of 2.05 allowed. **At 100 Gb/s it took 1.76 s, of 1.16,** where the last pass had 1.33 to 1.70 on other hosts.
The agents kept only 20 cores busy, and 0.725 went on the wire, so some streams were waiting. We did not find out for what. A trial build took 2.74 s on the disturbed host.
The check against a bare copy, and the restart of 400 agents, were not run again.

## What lost

| | result |
| --- | --- |
| Two vectors side by side in AVX2, in three orders of the compiler's and two schedules of our own | 0.26 to 0.36 in the cache, against 0.246 for one and the crate's 0.235. We had reckoned on 0.19. The states no longer fit the registers. On Zen 5 two did win, but that has AVX-512. |
| Sealing into a ring, and sending that by `sendfile` | 13.3, 13.2, 13.9 GB/s on 32 cores, against 13.7, 14.3, 14.4 with the same buffers. The copy's 177 ms went, but the cipher rose from 54 to 137 and there were more wake-ups. A safe ring would also need acknowledgements. |
| Socket buffers of 1 MiB to receive and half that to send | 13.7, 14.3, 14.4 against 14.0, 13.9, 13.5. It would limit a far link. |
| Those, reads of 64 KiB, and the hint below, on top of the storing loop | **14.0 against 13.1 on 32 cores,** but 8.2 against 9.0 on 8, once each, and mostly slower on the disturbed host. Buffers that are sized by the round trip may be worth another try. |
| Fetching the source with the non-temporal hint | 7.9 and 11.9, against 8.5 and 12.3. |
| Hashing a page only once it is full, so that its zeros are overwritten sooner | 8.4 and 11.7, against the crate's 8.1 and 11.9. |
| A window that opens five times as fast | The first tenth took 94, 95 and 106 ms, against 97, 110 and 112. The whole was no quicker. |
| 16 streams on 32 cores, for 24 | 13.3, 12.4, 13.4 against 14.0, 13.9, 13.5, at a tenth less CPU. |
| Always the quick coding | 13.5, 13.5, 13.3, against the same. |

## Not built

- **Reusing evicted pages.** We still know nothing that shows whether a socket or a device holds one, and a restart has none to reuse.
- **Sparing the zeros by `write`.** As we understand tmpfs, that takes a whole huge page at once, under the file's lock, so streams would take turns.
- **Proving pieces by subtrees, and cutting through.** [The reasons](hop.md#not-built) stand.

## A separate review

It found no fault. Both kernels were compared with the crate, with fat LTO and again with debug assertions, in buffers between guard pages:

- every length up to 128 KiB, and a flipped bit in every byte of that;
- all 64 by 64 alignments of source and destination;
- 1,504 lengths up to 256 MiB, in random strides that store or only hash.

Under QEMU, three processors without AVX2, and one whose XSAVE is off, chose the crate. A Haswell chose AVX2. All gave the right hashes.

Real agents passed coded weights in chunks of 1, 4 and 16 MiB, beside storage that served wrong bytes, and restored them from rotten disks. Every reader's SHA-256 was right.
In a tmpfs that filled during a load, the load failed with "No space left on device", the agent lived, and the next load was right.
The zero that readies a huge page cannot reach a reader, since a file that readers may have mapped is mended through a buffer.
