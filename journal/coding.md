# Coding weights

A mass restart took 54 s on links that need 51.2, so the only gain left was to send less. The order-0 entropy of trained
weights is about 0.66 of their size in BF16 and 0.83 in FP8, and all of the slack is in the exponents. On 100 Gb/s, coded
BF16 is 18.7 GB/s for each agent to decode, and as much to code, so CPU decides which codec can be used at all.

## Which codec

all-MiniLM-L6-v2, cast to each format, in pieces of 256 KiB that are in the CPU's cache. Size left, then CPU-seconds a GB to
encode and to decode. One run on a Xeon that was doing other work; when it was saturated, every time was up to twice these.
The rivals were told the format and the alignment. They are in 4d9ec73, and 14b9dc3 removed them.

| codec | BF16 | FP16 | FP32 | FP8 E4M3 | random bytes |
| --- | --- | --- | --- | --- | --- |
| zstd -1 | 0.780, 0.94, 0.91 | 0.921, 0.90, 0.97 | 0.916, 0.95, 0.99 | 0.831, 0.88, 0.93 | 1.000, 0.14, 0.02 |
| zstd on the exponent's byte | 0.665, 0.62, 0.29 | 0.848, 0.48, 0.34 | 0.833, 0.58, 0.35 | 0.831, 1.22, 1.05 | 1.000, 0.11, 0.04 |
| pco | 0.673, 9.5, 1.5 | | | | 1.000, 4.0, 0.88 |
| fastlanes, 3 bits and exceptions | 0.712, 0.18, 0.06 | | | | |
| cascade, portable | 0.669, 0.50, 0.33 | 0.856, 0.69, 0.61 | 0.832, 0.37, 0.24 | 0.844, 1.37, 1.42 | 1.000, 0.05, 0.02 |
| cascade, AVX2 | 0.669, 0.14, 0.11 | 0.856, 0.16, 0.15 | 0.832, 0.12, 0.08 | 0.844, 0.31, 0.34 | 1.000, 0.04, 0.02 |
| **cascade, AVX-512** | **0.669, 0.09, 0.05** | 0.856, 0.11, 0.07 | 0.832, 0.08, 0.04 | 0.844, 0.16, 0.11 | 1.000, 0.03, 0.02 |

Our made-up weights leave 0.676, 0.862, 0.838 and 0.851, at the same speeds. Chunks of 32 KiB are within 0.002 in size, and
cost up to a quarter more to encode. On a quiet AMD EPYC with only AVX2, BF16 took 0.24 and 0.17 against zstd's 0.83 and 0.37.

At 18.7 GB/s, zstd on planes would take 17 cores and the cascade 2.6 with AVX-512, for 0.6% more bytes. Fixed-width codes are
as quick to decode, and would cost the restart 2.2 s. So we wrote our own. What it gives up is FP8, where Huffman codes are 1.5% smaller.

- **Finding the floats.** Counting how often neighbouring words agree in each candidate's exponent bits needs no histogram,
  and picks among five formats and their alignments from 256 pairs. So every block decides for itself, and no file is parsed.
- **Ranking by a sample.** The table's runs ranked 512 symbols a block. One in 31 now takes 0.1 to 0.3% off the size, for perhaps
  a quarter more time to encode. On Gaussian FP8 that leaves 0.843; exact counts would leave 0.842, and Huffman codes 0.840.
- **A wrong turn.** AVX2 first ran no faster than plain Rust, at 1 s a GB. With several codegen units and no LTO, an
  `array::map` was left as a call in the inner loop. The crate now has one codegen unit in every profile.
- **Checks.** libFuzzer ran 1.5 million inputs in four minutes through the three x86 decoders, which had to agree, with no
  finding. There was no sanitizer; the unsafe code takes no pointers. NEON passes the tests under qemu, and has met no real ARM.

## Forwarding, or coding again

Forwarding (a51239e, removed in 3c7af23) kept the last 256 MiB of coded chunks, and did not even check them for bloat. 4 GB
of BF16 through four hops at 25 Gb/s, on the AMD machine, two runs each in turn (a third was lost to a fault in the set-up):

| | seconds | CPU-seconds a GB | largest agent |
| --- | --- | --- | --- |
| coding again | 1.49, 1.28 | 2.35, 1.95 | 31 MB |
| forwarding | 1.55, 1.46 | 2.19, 2.20 | 344 MB |

We expected forwarding to win. Probably it saves the encoder and pays as much to write each chunk to memory and read it back,
where coding again stays in the cache; we did not profile it. Coding again also needs no rule against padded codings.

## When to code

Coding always is wrong: it loses `sendfile`, and costs 0.8 CPU-seconds a GB more over a hop. 4 GB of BF16 through two
unshaped hops, in seconds, on the AMD machine. The first three columns had a build with thin LTO, and the last two had none.

| cores | never | always | first rule | never | last rule |
| --: | --- | --- | --- | --- | --- |
| 32 | 0.43, 0.38 | 0.62, 0.64 | 0.48, 0.42 | 0.40, 0.39, 0.40 | 0.44, 0.39, 0.43 |
| 4 | 1.56, 1.52 | | 1.76, 1.87 | 1.66, 1.47, 1.52 | 1.51, 1.44, 1.60 |

Trying both ways and keeping the faster cannot be judged in a load that lasts a second, or whose upstream sets the pace. So
each end looks at its own thread instead, by the kernel's count of its time running and queueing (`relay/src/coding/headroom.rs`).

1. The first rule was to code while the thread is awake less than 80% of the time. It still lost 10 to 20%: new threads began
   by coding, and on four cores each thread waited for the others and so looked idle. Now a thread starts as busy, the limit is 70%,
   and queueing for longer than it runs also stops it. In the last column under 1% of the bytes were saved by coding, so what
   is left on 32 cores is noise or the cost of the headers; three runs cannot say which.
2. On a saturated machine the same rule stopped 400 agents on slow links from coding, and they took 52.9 s; with the cure, 39.1 s. Their CPU went on
   packets, at 35 s a GB, and coding is under 1% of that. So a thread that spends over 3 s a GB codes whatever its load.

A link that is limited by neither, such as one that waits for storage, codes and gains nothing. That costs only idle CPU.

## On disk

A coded chunk stays at its raw offset, after half of its own hash, and leaves a hole. Packing the chunks end to end would
let the tier hold half as much again, but needs an index that survives power loss, and a reservation whose size is unknown until the
load ends. Restarts are what we measure, and holes cost them no reads.

## Results

On kernel-shaped links, on the AMD machine with AVX2, in a build without LTO. The slowest healthy node's wait, in three runs.
The last row is of fd924f5, and the others of d484531.

| scenario | data | raw floor | seconds | our limit | on the wire |
| --- | --- | --: | --- | --: | --: |
| 400 cold agents in 25 racks, 1/10000 | BF16 | 51.2 | 40.3, **40.7**, 40.7 | 39.5, missed | 0.70 |
| 28 in three racks, 1/1000 | BF16 | 16.0 | 11.7, 11.8, **11.9** | 12.0 | 0.69 |
| 16 from warm peers | BF16 | 16.0 | 11.4, **11.4**, 11.4 | 11.7 | 0.68 |
| 44, two slow and one frozen | BF16 | 16.0 | 11.9, **12.0**, 12.0 | 13.0 | 0.69 |
| 44 in four racks | FP8 | 16.0 | 14.66, 14.74, **14.76** | 14.7, missed twice | 0.86 |
| 44 in four racks | random | 16.0 | 17.4, **17.4**, 17.4 | 17.6 | 1.01 |
| 8 GB over two hops at 25 Gb/s, unscaled | BF16 | 2.56 | **2.21**, 2.15, 2.05 | 2.4 | 0.75 to 0.77 |

The two misses are not the codec's to mend. The bytes need 35.9 and 13.7 s on the wire, and a perfect coder of exponents would
save another 0.2 and 0.1 s; the rest goes on starting and finishing the chains. The 400 agents also kept about 25 of the 32 cores
busy. On a busy Xeon they took 39.1 s once, and 41.3 s when it was saturated.

Heads read raw bytes. With 32 of them that adds 1% to each one's own link, and storage has twice the rate that is needed.

Random bytes in one rack of 16, with `--coding false` and with coding in turn, on the busy Xeon: 16.58, 16.67 and 16.57 s
against 16.51, 16.52 and 16.49 s.

Simulated at true size, with 400 nodes and 64 MiB chunks (`chainload-sim restart --coded-size`): 52.4 s for random bytes, 44.8 s for
FP8, and 36.6 to 36.7 s for BF16 over three seeds. The simulator charges no CPU for coding. [Sizing](../docs/sizing.md) has later figures that do, also for 10,000 nodes.

## The rules in 0.4.0

### On the wire

- **A link codes unless that would slow it.** A receiver of a fast link whose cores are all busy asks for chunks as they are. On an encrypted link it asks for a quick coding instead,
  which leaves 0.75 of BF16, costs about as much as a copy, and spares the cipher and the sockets a quarter of their work. `--coding false` turns coding off for an agent's links.
- **What will not shrink is sent as it is.** The sender judges a chunk by up to four samples of 4 KiB.
- **On a fast link, a chunk is coded once, and [sealed once](../docs/reference/encryption.md#chunks-that-are-encrypted-once).** A relay decodes it and checks it against its digest, and only then sends on what it received from a peer or a pack.
  It keeps the latest chunks for that, in at most 640 MiB, and only while a follower is asking for them. It codes again from its own copy for a follower that is
  further behind, for a second or a slow one, and if a chunk that would shrink came bare. A relay with CPU to spare also turns a quick coding into the full one, if its follower wants that.
- **Other buffers are small.** An agent has at most 40 MiB for coding, and about 1 MiB for each fast stream.
- **Storage sends raw bytes** to the heads, unless the version has a [pack](../docs/reference/stores.md#compressed-copies). To fill 100 Gb/s links with raw BF16 it must give 18.7 GB/s in all, and
  `--max-storage-rate` must allow that: it counts raw bytes, even of a pack. `--max-send-rate` counts bytes on the wire.

`chainload status` and the [metrics](../docs/reference/metrics.md) show bytes on the wire beside bytes delivered.

### On disk

A coded chunk lies at its raw offset, with a hole after it, so a restart reads only the coded bytes. A version needs room for its raw
size while it is being written, and is then charged for what it takes. If chunks of it rot, or were lost in a power cut, that room is
reserved again before they are rewritten. Copies that were written raw are read as before. A build from before coding takes coded chunks for rot,
and fetches them again.

### Processors

The codec chooses AVX-512 (with VBMI2), AVX2, NEON or plain Rust at run time. All write the same bytes, which the tests
check for each that the machine has. `scripts/test-arm` runs them for ARM64 under emulation, where an agent also exchanges models with one on x86-64; its speed there is unmeasured.
[The journal](coding.md) has the rivals and the measurements.
