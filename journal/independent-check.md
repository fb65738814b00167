# An independent check

`chainload chaos` and the simulator share their authors' blind spots. So [`checker/`](../checker/README.md) was written
from the documents and `--help` alone, in another language, with its own store, hashes and kernel-level partitions.
Its README lists the promises, what checks each, and what nothing checks.

## Runs

| build | seeds | storm | faults | loads | result |
| --- | --- | --: | --: | --: | --- |
| 08334bd | 1-4 | 40 s | 203 | 1,334 | no breach, on a first checker without `thrash` and `rollout` |
| deca074 | 5-10 | 60 s | 447 | 3,012 | seed 6: one chunk read twice by one rack |
| 39a9c77 | 6, 11-23 | none | 0 | 1,451 | no breach |
| 45fb160 | 24-27, and 25 again | 80 s | 518 | 2,970 | seed 25: the checker's own mistake, below |
| 5aca661 | 101-148 | 60 s | 3,425 | 23,168 | seeds 127 and 144 fail: see the last round, below |

In the first four rows, no reader saw a wrong byte or a mix, no lease was broken, no load stuck or failed without cause,
and no agent died unasked. Every planted lie was caught.
This is 29 short runs of at most 12 agents, so rare races will have escaped it.

## A chunk read twice with no fault (seed 6, deca074)

In the `thrash` stretch, three versions compete for memory that holds one or two.

| t | what happened |
| --: | --- |
| 17.57 | r1n2 is admitted, and starts fetching the version |
| 17.73-18.44 | r1n2 reads chunk 3 of `w-4.bin` from storage |
| 18.54-18.60 | r1n1 completes the version, serves its reader, and evicts it |
| 18.76 | the fleet's planner logs "every copy was lost" |
| 18.80 | r1n0, in the same rack, reads that chunk again |
| 18.83 | r1n2 completes the version |

The likely cause is that r1n2 read the chunk as a lender, and kept nothing although it was by then loading. If so,
promise 5's exception for a chunk that everyone has dropped covers it, but the read was avoidable. That cannot be
confirmed from outside, and the check stays as it is. It showed in 1 of 36 such stretches, and not when seed 6 ran on
39a9c77. Seeds 9 and 20 repeated two chunks and one in *different* racks, which the promise allows.

## A healthy node as slow as a crawling one (seed 8, deca074)

r1n0 took 56 s over a load that takes about one. The only other loader seen, r1n4, had a 1 Mbit/s link, and finished
6 s sooner. The planner at times judged r1n0 slow and r1n4 healthy. etcd was down, two other nodes were dead, one was
cut off and one had bad memory. No promise was broken, but the slowest healthy wait is the number that matters.

## The checker's own mistake (seed 25, 45fb160)

It reported 33.5 MB on a disk capped at 31.5 MB. The sample was taken while the agent was down, 70 ms after the checker
had put back an old copy of the disk, and its way of copying filled the holes of sparse files. The copy now keeps holes;
the check is unchanged. Seed 25 then passed, with two old disks put back, though on other nodes: timing differs between runs.

## The last round (5aca661)

The unchanged checker ran 48 new seeds, once each, up to 14 at a time on 12 shared cores; 46 passed. No reader saw a
wrong byte or a mix, no lease was broken, and in calm 106,096 chunks took 106,096 reads.

**Seed 144 breaks the checker's limit for promise 4, and is not fixed.** Healthy r1n0 still waited after 123 s for a
load that takes about one. etcd was down, its rack-mate r1n1 was crawling and loading the same version, r1n4 was
partitioned and r0n2 was off. The load was not stuck: it had 4.3 of 5.7 MB and was advancing, "waiting for upstream
nodes to have more". A node in the other rack had finished some 90 s before. It looks like seed 8 above, a healthy
node paced by a crawling one, but that is not confirmed.

**Seed 127 shows a tier one page over its cap** (8,392,704 bytes against 8,388,608), very likely by the checker's hand.
The sample came 0.19 s after `bad_memory` wrote into that node's files, and such a write fills holes in a sparse file.
The agent had logged no load for 14 s. The record cannot prove it, so the seed counts as failed.

Besides those that the checker's README lists, it leaves these promises of the documents unchecked:

- A rollout reaches nodes that join later, replaces an older one, can be cancelled, and yields to a reader.
- Chunks are copied from other versions instead of fetched, and a crash costs only the chunks in flight.
- `publish` refuses files that change while it hashes, and gives a moved checkpoint the same version.
- Exit codes 2, 69, 126 and 127; `/healthz` and `/readyz`; config files; `--registry-dir`; an etcd of several members.

The README's commands, except `scripts/test`, were also run by a new user without root on a clean checkout (built
without LTO). The first, `cargo run --release -- demo`, failed because the workspace has two binaries; 6fdb714 corrects it.
