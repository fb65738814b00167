# More passes at the hop's roofline

[The first pass](hop.md) left an encrypted hop at 1.3 to 1.6 CPU-s a GB on Zen 3. The aim was twice 0.2.0's rate with TLS, at 0.75.

**We reached 1.8 times on 8 cores, at 0.96, and 1.5 times on 16, at 1.39. Both miss.** On 16 cores this pass gained little, because that machine is then short of memory bandwidth.
A restore reached its 15 GB/s in two runs of three.

Unless it says Zen 5, each figure is from `testing/machines/hop.py` on a machine of its own with 32 virtual Zen 3 cores and Linux 6.18, without LTO.
Its host has other tenants, and one build's runs differ by up to a quarter. CPU is in seconds a GB.

## Where the CPU goes

The floors are an outside study's loops, each alone on eight threads. The rest are medians of three profiles, which themselves add up to a tenth.

| | floor | before, 8 cores | after, 8 | after, 16 |
| --- | --: | --: | --: | --: |
| BLAKE3, in AVX2 | 0.25 to 0.34 | 0.29 | 0.25 | 0.30 |
| reading the tier, and encoding | 0.10 to read | 0.25 | 0.10 | 0.15 |
| decoding into the tier | | 0.11 | 0.06 | 0.10 |
| the cipher, both ways | 0.21 in AES-GCM | 0.21 | 0.08 | 0.10 |
| copies for the cipher | 0 | 0.16 | 0 | 0 |
| zeroing pages | 0.15 | 0.08 | 0.09 | 0.13 |
| the sockets' copies | 0.20 with all of TCP | 0.14 | 0.15 | 0.26 |
| the rest: TCP, wake-ups and our own code, with no function over 0.03 | | 0.27 | 0.23 | 0.31 |
| all | | 1.51 | 0.96 | 1.35 |

The hash and the cipher already used the best instructions there: AVX2, and ring's 256-bit VAES. With the new cipher and decoder, the floors add up to about 0.8, so 0.75 is out of this processor's reach.

The study's prototype has no control plane or start, never encodes, and here had the crate's hash and AWS-LC's cipher. Coded and encrypted, it gave 7.9 to 8.2 GB/s on 8 cores at 0.95, and 12.4 to 13.7 on 16 at 1.11.
Bare and in the clear, it gave 12.2 to 13.9 and 17.8 to 20.5.

| GB/s, on so many threads | 8 | 16 | 32 |
| --- | --: | --: | --: |
| hashing, in the core's cache | 31 | 38 | 65 |
| reading memory | 64 | 73 | 90 |
| writing it | 36 | 42 | 53 |
| fresh huge pages | 39 | 35 | 40 |

So memory is nearly full with eight threads. A hop writes each GB up to 2.75 times: as zeros, as the chunk, and in the socket. With 42 GB/s that allows about 15, and on 32 cores a load levels off at 14 to 15.
We had no counters to confirm it.

## Each change

| change | its own gain |
| --- | --- |
| AEGIS in place of AES-GCM | With coding off, on 8 cores: 1.22, 1.46, 1.32 became 0.92, 1.14, 0.90. One library also replaces two, and needs no copy. It is in RFC 10032, but FIPS 140 does not approve it. |
| The full coding zeroes no output, knows BF16 by fewer samples, keeps its symbols in registers, and fetches across pieces | On Zen 5, encoding from cold memory fell from 0.146 to 0.079 with AVX-512, but only from 0.207 to 0.182 with AVX2. Decoding gained nothing there, and sizes are the same. |
| A quick coding of BF16, for saturated streams | On Zen 5 with AVX2: 0.050 to encode and 0.015 to decode, against 0.182 and 0.079. It leaves 0.753 of SmolLM2, against 0.670. **Over a whole hop it gained only 0 to 5%:** 0.95, 1.12, 0.94 against 1.00, 1.12, 0.96. |
| No more busy streams than cores | On 8 cores, 0.95, 1.12, 0.94 became 0.89, 0.95, 0.88. |
| A restore has up to 24 threads, and decodes into the tier | 7.6, 6.8, 6.7 GB/s became 11.9, 11.3, 11.2. |
| Its buffer lies in its page as the file's bytes do | 12.1, 12.1, 12.0, in another sitting. We had expected far more. |
| One thread reads, decodes and hashes, 272 KiB at a time | 16.1, 15.8, 13.1, in another sitting; 1.01 became 0.75. |
| Heads send on a pack's coding | Not shown in time. With a saturated follower, 4 to 22% of what the head sent went on as it came. On Zen 5, in single runs, 42% did, and 0.93 became 0.86. |
| A pack is forgiven one failure in twenty reads, while others still work | Shown only by the rule's test. One late read had rested it for 160 s. |

We had reckoned on 10% from the quick coding. We take it that its time goes on waiting for memory, which the full coding's work had partly hidden, and it has more bytes to send.
No coding at all was as cheap (0.92, 1.14, 0.90). The quick one stays because it sends a quarter less for that CPU.

The fuzzer gave the codec 364,000 inputs, pieces 59,000, records 110,000 and packs 1.2 million, with no finding. The disk's unpacker has a property test with damage.
With every reader of a restore held in mid-chunk for 20 s, the load took 6 s and its bytes were right, also after those reads came back. NEON's code was only renamed, and was not compiled.

## What lost

[hop-switches.patch](hop-switches.patch) has these, and applies to 389f3bbf.

| CPU | 8 cores | 16 cores |
| --- | --- | --- |
| first sitting, as it was | 0.95, 1.12, 0.94 | 1.34, 1.27, 1.25 |
| 256 KiB unsent at most | 0.98, 1.05, 0.96 | 1.46, 1.30, 1.91 |
| socket buffers of 256 KiB, which would also limit a far link | 0.93, 0.97, 0.96 | |
| 16 streams for 12 | | 1.34, 1.30, 1.44 |
| second sitting, as kept; on 16 cores, under the profiler | 0.86, 0.84, 1.00 | 1.29, 1.35, 1.50 |
| 6 streams; 8, which was no faster | 0.88, 0.91, 0.97 | 1.08, 1.19, 1.41 |
| decoding and hashing in the cache, then non-temporal stores | 0.90, 0.97, 1.05 | 1.24, 1.31, 1.39 |
| `SCHED_BATCH` | 0.87, 0.88, 1.04 | 1.27, 1.28, 1.56 |
| pieces of 128 KiB, by a constant | 0.92, 0.94, 1.13 | 1.24, 1.22, 1.57 |
| fetching 2 KiB ahead, with the non-temporal hint | | 1.39, 1.10, 1.40 |

## Not built

- **Proving pieces by subtrees, and cutting through.** The reasons in [the first pass](hop.md#not-built) stand, and one hop cannot gain from it. But it is now the next thing to try for a ring:
  memory is the limit, and behind a saturated relay only 20 to 38% of what the second follower took was forwarded.
- **Reusing evicted pages.** It would save up to a tenth, and only in a swap. A lease shows that nobody maps a file, but we know nothing that shows whether a socket or a device still holds its pages.
- **A hashing loop of our own.** The study's needs AVX-512, and we had no quiet machine with that. On paper, one for AVX2 would save 0.04.

## In turn with 0.2.0

This was 2c1ba1e2, with 8 GB. [The manual](../docs/sizing.md) has the ranges.

| GB/s | 0.2.0 | new |
| --- | --- | --- |
| encrypted, 8 cores | 4.3, 4.3, 4.2 | 7.4, 8.8, 7.8 |
| 16 | 6.4, 6.7, 6.6 | 10.5, 10.1, 9.2 |
| 32 | 7.3, 8.2, 7.2 | 11.9, 12.0, 9.9 |
| 32, each flow paced to 5 Gb/s | 6.4, 7.3, 6.6 | 11.7, 11.7, 10.1 |
| 16, two followers | 3.2, 3.2, 3.1 | 5.3, 5.3, 4.7 |
| in the clear, 8 cores | 10.3, 9.9, 9.8 | 11.4, 12.3, 11.7 |
| 16 | 13.2, 14.6, 13.6 | 16.0, 16.5, 15.0 |
| restoring, 16 cores | 6.7, 6.7, 6.6 | 16.1, 15.8, 13.1 |

Capped flows now cost nothing. The earlier 5.5 GB/s was measured behind a shaper, whose one lock we take to have been the limit. No machine here can show 400 Gb/s.

An outside check ran on the new build alone.

| | limit | |
| --- | --: | --- |
| 16 GB at 100 Gb/s | 1.16 s | **1.33, 1.70, 1.53**, and 1.47, 1.40, 1.36 in an earlier sitting |
| two hops in the clear, against a bare copy | 1.5 times | 1.25, 1.29; the third pair ran out of time |
| a swap, likewise | 1.5 times | 1.00, **2.53**; the same |
| 400 servers with quick engines | 41.4 s | **50.6**, once. An earlier build took 45.5 on another host. |
| 400 servers, random bytes | 58 s | **63.0**, once |

The last two have chunks of 32 KiB, and spend 35 to 43 CPU-s a GB. In a profile of 40 such agents, the hop, cipher, codec and hash were 4% together, the kernel 53%, the chains and their sets 13%, and the runtime 9%.

## A separate review

- **The records.** Each direction has its own key, the nonce counts records, the length is authenticated, and no byte is handed on before its tag is checked. We found no fault.
  The library's README cites RFC 10032. A test now has the specification's vectors, which other implementations give too. The library chooses its instructions at run time, but tunes for the machine that builds it.
- **The codec.** Its new `unsafe` code takes no pointers. For 72,000 inputs, some made to fool the guess, the portable, AVX2 and AVX-512 code gave the same bytes, and none came from the unzeroed buffer.
  0.2.0 and this build read each other's full codings. Every cut coding was refused, and 2.6 million altered or repeated ones caused no panic.
- **Not shown.** Nothing was compiled for ARM64 or musl, since the machine has neither target. `disk/reading.rs` holds its sink's lock only between reads, but that was only read, and has no test.
