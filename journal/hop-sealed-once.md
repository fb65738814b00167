# A middle node sends on what came

## The problem

Nearly every server relays, but we had timed only a holder and one follower. `testing/machines/middle.py` times a middle node, on cores of its own.
There BF16 cost 0.8 CPU-s a GB, and only 10 to 25% of it went on in the coding that came. The target is 24 GB/s, encrypted and incompressible, on 32 cores.

**The target was not shown, and no gain in rate is beyond the noise.** 93 to 99% now goes on as it came, in most runs, and by the medians a GB costs 3 to 28% less CPU. One sitting was far worse, as told below.

All figures are from 8 cores of a virtual Zen 5 whose 32 were shared with builds and tests, so the middle never had its cores to itself. Rates followed the load average more than the build.

## The roofline

From profiles of random bytes, in CPU-ms a GB, at a load average of 20:

| | before | sealed once |
| --- | --: | --: |
| hashing | 111 | 112 |
| the copy from the socket | 82 | 105 |
| opening | 48 | 48 |
| zeroing the tier's pages | 44 | 43 |
| reading the tier, and sealing | 100 | 0 |
| the copy to the socket, and its pages | 58 | 0 |
| TCP, wake-ups and the rest | 367 | 342 |
| all | 810 | 650 |

The first four rows are the floor over kernel TCP, at 0.3. So half of the cost is still in no one function. 24 GB/s would keep 16 cores busy.

## Sending on the coding

We had blamed the size of the buffers. The cause was a mismatch: the busy middle asked for the quick coding, and its idler follower for the full one. The wire showed 0.75 coming in and 0.67 going out.
So the node with least CPU coded everything again. Now a node that asked for the quick coding sends it on to anyone, and the next that has CPU to spare makes the full one.
Codings that a follower has passed over also make way for new ones.

**By itself that saved nothing that we could measure.** Sealing a kept coding from cold memory cost as much as encoding from the tier had (101 to 107 ms against 76 + 29).

## Sealing once

[The manual](../docs/reference/encryption.md#chunks-that-are-encrypted-once) has the scheme. A secret for each answer, and not one for the fleet or for a while, needs no agreement, no rotation and no rule about nonces.
It also lets a parcel be ordinary records, opened by the same code.

Where should the ciphertext wait for the follower's request? One thread sent 1.2 GB on loopback, three times:

| | CPU-s a GB to send | to make the buffers, warm | |
| --- | --- | --- | --- |
| anonymous memory, `send` | 0.20, 0.27, 0.24 | 0.06 | |
| a memfd of small pages, `sendfile` | 0.20, 0.18, 0.17 | 0.8 | It also doubled the cost of filling and of receiving. |
| **a memfd of huge pages, `sendfile`** | 0.16, 0.11, 0.17 | 0.2 | `MADV_COLLAPSE` takes 1 to 2 ms a buffer, on the receiving thread. |
| anonymous memory, `vmsplice` | 0.04, 0.15, 0.14 | 0.06 | As good, but we understand that some container runtimes deny the call. |

Pipes, as in the prototype, cannot hold hundreds of MB without privileges. `MSG_ZEROCOPY` copies on loopback, so we could not have tested it.
A socket holds a buffer's pages until they have been read, so the follower sends a receipt. A buffer that gets none is closed, and never written again.

## A receipt does not end the loan

We took the receipt to mean that the kernel had done with the pages. But a needless retransmission can still wait in a queue, and leaves with whatever they hold by then.
Clear codings, from a pack or from a link in the clear, shared the pool. With four agents behind congested queues, 15 packets of clear weights crossed encrypted links in 30 loads.

| | |
| --- | --- |
| wait longer | No time is long enough, and `sendfile` reports no completion. |
| never use a buffer twice | Safe, but every GB would pay the 0.2 CPU-s of making buffers. |
| send by copy | That gives up about half of the gain. |
| **pages of one kind for life** | Clear pages have no descriptor, so they cannot be lent. Writing the others takes an `OffTheWire`, which only the reader of an encrypted link can make. It opens them through a shared reference, so never in place. |

Freed pages are safe: a packet holds its own reference, and the kernel hands them out again only after it.
The two kinds share one budget. When it is full, a node that keeps both frees an idle buffer of one kind to make one of the other. We have not timed that.

`a_packet_that_outlives_its_receipt_carries_nothing_clear` shows the leak every time, from both sources, without the fix.

## In turn

CPU-s a GB, with GB/s in brackets:

| | load average | before | the coding goes on | and is sealed once |
| --- | --- | --- | --- | --- |
| BF16, 4 GB | 10 | 0.81 (7.9), 0.91 (5.1), 0.78 (8.6) | 0.82 (8.2), 1.04 (5.1), 0.93 (7.6) | |
| BF16, 8 GB | 20 | | 0.80 (7.8), 0.99 (4.3) | 0.69 (6.0), 0.76 (6.4) |
| random, 8 GB | 19 | | 0.81 (6.5), 0.86 (6.4) | 0.65 (**5.4**), 0.78 (**4.2**) |
| BF16, 4 GB | 70 to 83 | 0.67 (0.9), 0.71 (3.6), 0.74 (2.9) | 0.66 (2.9), 0.73 (5.0), 0.68 (3.7) | **0.83** (0.8), 0.66 (3.2), 0.55 (2.8) |
| random, 4 GB | 56 to 66 | 0.71 (2.4), 0.66 (3.5), 0.70 (2.2) | 0.67 (1.9), 0.80 (2.9), 0.62 (1.8) | 0.69 (3.0), 0.58 (3.2), 0.63 (1.5) |
| random, 8 GB | 81 to 88 | 0.98 (0.7), 0.65 (2.1), 0.71 (3.1) | | 0.69 (2.0), 0.72 (2.9), 0.59 (3.7) |
| BF16, 8 GB | 77 to 81 | 0.67 (1.7), 0.63 (1.2), 0.80 (1.5) | | 0.48 (1.5), 0.59 (1.7), 0.61 (2.6) |

Several runs spent up to 0.2 on pages that the host had taken back. In the run that cost 0.83 the follower fell behind by more than is kept, and 68% was forwarded.

Then, with 4 GB of random bytes at a load average of 43, the new build was far worse: 0.83 (7.9), **1.46 (2.5), 1.48 (0.7), 1.46 (3.0)** against 1.02 (5.8), 1.11 (5.2), 0.84 (7.6), 0.77 (6.5).
Its follower, which keeps nothing, cost more too. The benchmark freed warm memory only 512 MiB ahead of the tiers, and we take it that the relay's buffers used that up. It now frees 2 GiB ahead:

| random, 4 GB, load average 43 to 58 | | | | | | median |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.80 (1.8) | 0.95 (1.8) | 0.75 (8.3) | 0.80 (7.0) | 0.80 (7.0) | 0.80 (7.0) |
| sealed once | **1.44 (0.9)** | 0.56 (3.6) | 0.79 (6.8) | 0.65 (7.8) | 0.67 (7.7) | 0.67 (6.8) |

In the bad run, 0.85 went on the first touch of pages. Only a quiet machine can show whether that is all.

The last sitting had the released 0.3.0, and 4 GB of random bytes, at a load average of 39 to 46. On 32 cores all three agents share the machine.

| | 0.3.0 | sealed once |
| --- | --- | --- |
| 8 cores | 0.90 (6.9), 1.03 (4.8), 0.74 (8.7) | 0.70 (7.5), 0.60 (8.5), 0.65 (9.5) |
| 32 | 0.89 (10.1), 0.87 (8.8), 0.88 (9.9) | 0.75 (9.5), 0.71 (10.1), 0.70 (10.1) |

## Not tried

- Making buffers on another thread.
- One budget for all of an agent's memory. Kept chunks (640 MiB), chunks bound for disk (512 MiB) and streams (1 MiB each) have their own, and together can pass 1 GB.

## On a machine of its own

02c03792 and 0889736f ran in turn, three times each, on 32 cores of an AMD EPYC. That was before clear and lent pages were parted.
`testing/machines/middle.py --mb 8000`, encrypted, compared every byte. Each transfer lasts under 2 s, and with 32 cores all three agents share them.

| weights, cores | GB/s before | GB/s after | CPU-s a GB, medians | forwarded, % | own MB, medians |
| --- | --- | --- | --- | --- | --- |
| BF16, 8 | 5.3, 5.0, 4.6 | 6.2, 6.4, 6.3 | 1.40 to 1.01 | 3 to 98 | 188 to 295 |
| BF16, 32 | 5.7, 7.0, 6.5 | 5.9, 6.2, 7.0 | 1.82 to 1.37 | 64 to 98 | 346 to 650 |
| incompressible, 8 | 4.8, 5.0, 4.8 | 5.4, 5.7, 4.8 | 1.39 to 1.24 | 0 to 98 | 16 to 278 |
| incompressible, 32 | 4.8, 4.7, 4.8 | 4.7, 6.0, 6.1 | 2.07 to 1.70 | 0 to 98 | 33 to 575 |

Only BF16 on 8 cores is clearly faster, by 1.26 times where the goal is 1.4. The goal of 24 GB/s is missed by four times.
More cores gave nothing, so the limit there is not the middle's CPU, and was [traced later](middle-rate.md). With incompressible bytes on 8 cores each neighbour costs a fifth more, and the three agents' sum rises from 2.73 to 2.87.

In the same sitting, an outside judge's scaled restart of 400 servers took 87.1, 86.0 and 87.3 s before, and 85.3, 84.9 and 85.2 s after, with no promise broken. Which change gave that is not known.

## A separate review

It read `wire/src/records`, `hop` and `transport/src/tcp` as of bc7952a3, had written none of them, and **found no fault.** It ran no test of its own.

| question | finding |
| --- | --- |
| Does a nonce seal two contents? | No. Only `begin_parcel` gives a sealer a parcel's cipher, and it draws the secret itself. A received secret reaches a sealer only in `announce`, as content under the link's key. An answer that fails midway ends its stream. |
| Can a secret leave unprotected? | `can_carry` requires an encrypted link of the same strength. For a clear link the chunk is read from the tier again. |
| Is anything sent on unverified? | A parcel is kept only once every tag, its end and the chunk's hash were right, and is given out only while the tier holds the chunk. The first bytes of a second try are dropped. |
| Can a secret be taken for content? | Both ends know where a parcel begins from the stream's greeting, also when the server has no thread to spare. A wrong guess would fail a tag. |
| Can the follower misread a parcel? | One with a coding's headers answers only a request for a coding, and a bare one only a request for none. |
| What does a false receipt give? | The buffer is filled again early. That follower sees other ciphertext, without its secret. A receipt for nothing ends the stream. |
| Can an upstream inflate what we send? | A parcel of tiny records is not kept. |

Secrets are dropped but not wiped, as with the links' keys, so a dump of the agent's memory may hold old ones.
The reviewer [then changed](middle-rate.md#what-was-kept) how records reach their buffer. Nobody else has read that change.
