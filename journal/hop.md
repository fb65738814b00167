# A cheaper encrypted hop

## The problem

With TLS, a server relayed about half of what it did in the clear, and the cipher was only 15% of the profile. An outside study put the floor of a coded, encrypted hop
at 0.49 CPU-s a GB on Zen 5. The aim was twice 0.2.0's rate with TLS on 8 and 16 cores, at 0.75 CPU-s a GB, and then 35 GB/s on 32 cores.

**We reached 1.5 times, on Zen 3, and none of those aims.** No quiet Zen 5 was to be had.

## Measured

`testing/machines/hop.py` with 12 GB of BF16, on a quiet machine of 32 virtual cores with AVX2 and VAES, which we take for Zen 3. 0.2.0 and ebc1049a ran in turn, both without LTO.
In the new build's third run the machine waited 283 CPU-s for its host, and in the others under 9.

| GB/s (CPU-s a GB) | 0.2.0 | new | ratio of medians |
| --- | --- | --- | --: |
| encrypted, 8 cores | 4.3, 3.5, 3.8 (1.72, 2.18, 1.97) | 6.3, 5.9, 5.2 (1.22, 1.30, 1.49) | 1.55 |
| 16 cores | 6.7, 5.8, 6.1 (2.05, 2.46, 2.31) | 9.7, 9.0, 9.3 (1.49, 1.63, 1.57) | 1.52 |
| 32 cores | 8.4, 8.0, 7.9 (2.42, 2.61, 2.62) | 13.0, 10.4, 4.2 (1.91, 2.11, 2.22) | 1.30 |
| in the clear, 16 cores | 13.7, 13.7, 11.4 (0.73, 0.76, 0.90) | 19.1, 15.3, 10.9 (0.65, 0.81, 1.03) | 1.12 |
| restoring, from a disk tier on tmpfs | 5.6, 6.2, 5.2 (1.29, 1.23, 1.42) | 7.9, 7.5, 5.4 (0.98, 1.03, 1.29) | 1.34 |
| two followers; third run only | 3.9 (2.49) | 2.4 (2.33) | |
| bare, in the clear, 5 Gb/s a flow; third run only | 5.5 (1.22) | 2.0 (2.30) | |

The last two rows are worse. On a shared Zen 5, with 1.6 GB and in turn, they were not: two followers got 4.5, 3.1 and 3.5 GB/s against 0.2.0's 3.6, 2.5 and 1.1,
and capped flows 5.6, 5.2 and 5.4 against 5.1, 4.8 and 2.5.
The largest agent had 62 MB of its own after a load, and 313 MB when it forwarded.

An outside check moved 16 GB over shaped links, once each. At 50 Gb/s an earlier build took 1.87 s, of 2.05 allowed. **At 100 Gb/s it took 1.40 s, of 1.16.**

On a Zen 5 that others were using heavily, with 2.4 GB, 8 cores gave 1.3, 5.8 and 4.6 GB/s (2.33, 0.86, 1.10) against 0.2.0's 1.2, 2.7 and 3.8 (1.56, 1.32, 1.24).
16 gave 2.3, 8.1 and 5.8 against 1.8, 3.3 and 3.9. That is too noisy to settle anything.

## Beside Gloo, NIXL and Mooncake

**We are not twice the best peer.** In the clear we have 0.82 of Gloo's rate on 8 cores and 1.01 on 16, and encrypted 0.39 and 0.61. The peers neither verify nor encrypt.

[The manual](../docs/sizing.md#beside-gloo-nixl-and-mooncake) has the method and the commands. 0.2.0, 7d61005d and the peers ran in that order, three times, with 8 GB. Both builds were without LTO.
The processor was an AMD EPYC of family 25, model 1, which is Zen 3: it has VAES and no AVX-512. The machine waited under 5 CPU-s for its host in every turn.

| GB/s (CPU-s a GB) | 8 cores | 16 cores |
| --- | --- | --- |
| 0.2.0, encrypted | 3.8, 4.2, 4.4 (1.92, 1.72, 1.68) | 5.7, 6.7, 6.8 (2.37, 2.08, 1.92) |
| new, encrypted | 5.7, 6.1, 5.7 (1.31, 1.21, 1.32) | 10.2, 11.0, 9.1 (1.40, 1.27, 1.59) |
| 0.2.0, in the clear | 7.8, 11.5, 10.8 (0.88, 0.62, 0.66) | 13.8, 14.0, 15.9 (0.74, 0.73, 0.64) |
| new, in the clear | 11.9, 13.0, 12.2 (0.60, 0.57, 0.61) | 16.5, 18.0, 16.9 (0.73, 0.65, 0.72) |
| 0.2.0, in the clear, coding off | 8.7, 9.9, 10.8 (0.81, 0.74, 0.66) | 13.9, 15.0, 13.4 (0.72, 0.66, 0.74) |
| new, in the clear, coding off | 12.1, 12.7, 11.7 (0.61, 0.58, 0.62) | 17.2, 16.9, 17.4 (0.70, 0.71, 0.71) |
| Gloo | 15.3, 14.8, 14.1 (0.42, 0.46, 0.47) | 16.7, 15.8, 17.5 (0.67, 0.65, 0.54) |
| NIXL | 13.8, 12.7, 9.4 (0.49, 0.58, 0.68) | 12.9, 12.9, 12.0 (1.06, 1.06, 1.06) |
| Mooncake | 9.8, 9.7, 11.3 (0.72, 0.75, 0.67) | 12.4, 12.7, 13.0 (1.07, 0.99, 1.07) |

Encrypted, the new build had 1.36 and 1.52 times 0.2.0's median. In the clear it had 1.13 and 1.21, and the first of those is less than 0.2.0's own spread.
The fastest transfers last half a second, so fixed costs count, and only our time includes them. The peers gain little from 16 cores, and we did not look for why: other settings might suit them better.

An outside check then alternated the new build, in the clear, with a bare and unverified copy of 8 GB. It allows 1.5 times the bare median.

| | ours, s | bare, s | ratio of medians |
| --- | --- | --- | --- |
| two hops | 0.77, 0.80, 0.79 | 0.57, 0.58, 0.57 | 1.39 |
| swapping one version for another | 0.54, 0.74 | 0.40, 0.34 | none: we ran out of time before the third pair. These two are 1.35 and **2.16**. |

## Each change

All these figures are from the busy Zen 5, and most are single profiles.

| change | its own gain, in CPU-s a GB |
| --- | --- |
| Our own records in place of rustls, read from a mapping of the tier, with BF16 always coded | 1.53 to 1.01, together. They were not timed apart. |
| The same, with 24 agents and chunks of 32 KiB | 42.1 encrypted, beside 0.2.0's 43.1 in the clear. The cipher and the records are about 2% of the samples. |
| The codec has its next block fetched during the cascade | From cold memory, encoding fell from 0.18 to 0.12, and decoding from 0.085 to 0.057. With AVX2 the gain was within the noise. |
| No `MADV_COLLAPSE` where the mount has huge pages | It was 9% of the receivers' samples, under one lock of the whole machine's. We had asked an empty file for its block size. |
| One collapse for each chunk, elsewhere | Half as many calls. Not timed. |
| ring, on processors with VAES and no AVX-512 | With AVX-512 masked, AWS-LC takes 0.42 for a pass, where the study's ring took 0.16. With it, AWS-LC takes 0.11. On Zen 3 the 100 Gb/s check fell only from 2.24 to 2.12, on another host and with more streams. |
| Sending on the coding that came | It spares the encoding, about 0.15, for each chunk that is forwarded. Of what the second of two followers took, from half to 98% was; in the disturbed run above, a sixth. |
| A restore does not read the hole after a coded chunk | Not timed apart from the codec's and the collapse's. |
| Up to 128 streams where each is capped | Shown only by the rule's tests. This kernel has no `fq`, and with a class of HTB for each flow neither build passed 5.5 GB/s. |

Keeping codings had [lost before](coding.md). Now the cipher writes straight into the kept buffer, the buffer last used is the next to be filled, and nothing is kept unless someone asks.
At first the oldest coding gave way to the newest. A follower that lagged by more than the buffers then seemed to get none, so now the newest goes unkept.

One mistake reached the main branch: in the clear, a bare chunk from a lender or a disk was handed to the cipher, and failed. No test had that case, and now one has all sixteen.

## Not built

- **Cutting through, with each piece proven by BLAKE3's subtrees.** A follower asks only for chunks that are offered, and those are whole. Offering earlier changes who is blamed for a stall, all round a ring.
  A holder would also have to hash each chunk again to list its subtrees, which costs more than coding it. The study gave cutting through 8% of the CPU beyond forwarding. So a chunk is proven whole, and then goes on.
- **A hashing loop of our own.** The study's needs AVX-512, and gained 7% on fresh pages.
- **Reusing evicted pages.** Zeroing is 6 to 8% of the profile.
- **A closing record.** Most connections are dropped, not shut down, and a last record that is left unread would turn the peer's close into a reset. Every message's length is authenticated instead.

## What is left

On Zen 3 with 32 cores, before ring: the cipher 26%, hashing 17%, encoding 16%, decoding 8%, the sockets' copies 10% and zeroing 6%. No lock is over 3%.
One hop from a holder cannot show coding once, since the holder encodes. A restore still uses eight threads, and reads a whole chunk before it decodes any.

## A separate review

**The records held.** The construction was read line by line, and nothing in it was changed.

| question | finding |
| --- | --- |
| keys | Each direction has its own exporter label. The hand-over comes only after the secret's proofs, which cover the same session. |
| nonces | A record is sealed once and then kept until the socket has it all. A write that must wait has sealed nothing. A new test gives up writes, flushes and reads on a full socket. |
| one key | Both ends change it by the same count, at 64 GiB at most. |
| lengths, and plaintext | A length is bounded before its record is awaited, and is the additional data. Bytes count as read only after their tag, and the first bad record ends the stream for good. |
| no closing record | No reader takes a hang-up for the end of a message, a chunk or a manifest. |
| the handshake's read-ahead | A new test has records arrive together with the last proof, and in parts of 1, 7 and 100 bytes, with and without certificates. |
| downgrade | Both modes are under the proofs, and a dialer that encrypts never goes on in the clear. |
| forwarding | A coding is kept only once its chunk has landed. The existing fake peers cover wrong, cut, repeated and oversized pieces, and new ones swap two, or edit an answer at random. Three followers on real agents got every byte, with and without encryption. |

**ring stays.** These are CPU-s a GB for sealing and then opening records of 64 KiB, through `gcm.rs`, in turn on a busy Zen 5. `OPENSSL_ia32cap` hid AVX-512, which stands in for Zen 3.

| | AWS-LC | ring |
| --- | --- | --- |
| with AVX-512 | 0.17, 0.13, 0.13 | 0.38, 0.34, 0.35 |
| without | 0.63, 0.65, 0.60, 0.50, 0.72, 0.73 | 0.31, 0.41, 0.33, 0.37, 0.37, 0.30 |

Coded BF16 puts two thirds of its bytes through the cipher. So AWS-LC alone would add about 0.2 to Zen 3's 1.3, and ring alone 0.15 to Zen 5's 1.0.

**What broke.** Cutting a file while it is sent from a mapping harms neither end. But a holder with no reader went on offering a file that had been cut or deleted, and only closed each stream.
A follower took 20 s for 8 MB. A send that finds its bytes missing now has the cache verify them, and the follower takes 1.5 s.

**`several_models_load_at_once_with_no_throttle_in_between`** passed all of 172 runs on a crowded machine, some on two cores or at low priority. So one agent was paused in mid-load:

| pause | runs that read a chunk twice |
| --- | --- |
| 0.4 s | 0 of 59 |
| 0.8 s | 1 of 51 |
| 1.5 s | 21 of 41 |
| 3 s | 18 of 29 |

At 0.8 s, the fleet's planner judged a rack's planner silent, and the other rack read its chunks too. Promise 5 allows that, and the test, which counts the whole fleet's reads, does not.
One rack read a chunk twice only in two runs, both with 3 s. So starvation would explain the earlier failures, though this review had no logs of them.

**The changed tests** are as strict as before, but for two rules that changed: a sender no longer stops coding on a crowded machine, and 32 cores get 24 busy streams, not 20.

**Left.** An uncorrectable memory error under a mapped send would end the agent, where a read gave an error. That was not tried. `doctor`'s estimate was not checked against the new figures.
