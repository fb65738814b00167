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

No reader saw a wrong byte or a mix, no lease was broken, no load stuck or failed without cause, and no agent died
unasked. Every planted lie was caught. This is 29 short runs of at most 12 agents, so rare races will have escaped it.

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
