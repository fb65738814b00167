# What the gate and encryption cost the main job

## The problem

The gate, a `run` that stays, and encryption by default had not run above 64 nodes. An outside check ran them as 400 and 1,008 nodes on one
quiet machine with 32 cores and Linux 6.18. Every byte was right, but **400 servers with faults no longer served within 90 s, and the two fixes below did not mend that.**

## Measured

Times are in seconds. "First" is b4c13e07, which alternated with 0.2.0. "Second" is 23bab7ae with both fixes, so it has other changes too:
for one, a whole version's gate stays mounted. It ran on another such machine, where 0.2.0 ran only the rows of 1,008 nodes.
A sampler read `/proc` every 4 s in all runs, and saw 400 gates mounted in each new build's run of 400.

| | limit | 0.2.0 | first | second |
| --- | --: | --- | --- | --- |
| 400 nodes with faults: the last healthy one serves | 90 | 85.1, 85.1, 86.1 | 94.4, 96.1, 116.2 | 99.1, 102.3, 98.7 |
| the median one has its files | | 45.1, 45.0, 45.1 | 49.1, 47.4, 62.1 | 47.0, 49.2, 48.9 |
| CPU of the agents | | 1,119, 1,120, 1,144 | 1,218, 1,212, 1,287 | 1,238, 1,225, 1,256 |
| CPU of the gates | | | 112, 108, 115 | 79, 77, 76 |
| CPU of `run` | | 10, 10, 11 | 40, 39, 47 | 39, 39, 41 |
| CPU of the readers and the check | | 299, 205, 206 | 343, 277, 314 | 294, 280, 277 |
| 1,008 nodes: the slowest wait | 32 | 30.8 | | 33.2 |
| agents' CPU for each GB | | 51.9 | | 70.2 |
| 1,008 nodes with `--early`: the last serves | | 39.8 | | 42.7 |
| most threads seen, of 32,768 | | 10,427 | | 12,527 |
| a clean release build | | 77, 75 | 87 | 82 |

In the run of 116.2 s, the machine waited 552 CPU seconds for its host. The engine at 1,008 nodes boots for 8 s, reads 3 MB/s and warms up for 1 s.

Early starts on 16 nodes kept their limits when cold and when warm, in every run. The other two phases did not always:

| | limit | second, quiet | 0.2.0, busy machine | first, busy | second, busy |
| --- | --: | --- | --- | --- | --- |
| latecomers serve | 21.5 | 21.57 | 20.7, 20.9, 21.5 | 21.0 | 20.8, 20.7, 21.0 |
| agents crash: the others serve | 21.5 | 20.1 | 19.7, 19.9, 20.0 | 20.7 | 22.5, 20.2, 20.0 |
| agents crash: copies read from storage | 1.1 | 1.087 | 1.395, 1.092, 1.098 | 1.187 | 1.206, 1.093, 1.221 |

## A header in a packet of its own

Under TLS, an uncoded chunk's header left as a small packet. We take it that this overtook earlier data in queues that favour small packets, so that TCP
sent bytes again; we captured no packets. The header's record now goes with `MSG_MORE`, as in the clear. Coded chunks never had the fault, so
the 400 nodes, whose weights are coded, gained nothing. These runs were on a busy machine.

| the slowest wait, and bytes received for each asked | 0.2.0 | in the clear | before | after |
| --- | --- | --- | --- | --- |
| 64 nodes, before and after in turn | | 27.2; 1.02 | 39.6, 40.9, 34.5, 35.5; 1.13 | 27.4, 27.5, 27.4; 1.03 |
| 48 nodes | | | 33.6; 1.13 | 28.3; 1.04 |
| 96 nodes | 27.9; 1.03 | 27.3; 1.03 | 32.4; 1.11 | |
| 96 nodes with `--early` | 36.6; 1.03 | | 39.9; 1.11 | |

## Waking the gate less often

A listing now describes its files, which spares each `open` a lookup, and arrivals that nobody waits for are heard four times a second.
In profiles of 24 nodes, the thread that hears arrivals fell from 1.9% of all samples to 0.7%. The one that answers the kernel went only from 3.0% to 2.9%,
so the listing's own gain is not shown. Those nodes served after 23.8 s before, and 23.9 s after.

We guessed that less CPU would shorten the restart of 400. It got longer, and no run separates this change from the others in the second build.

## What is left

With the same kinds of faults, 64 nodes serve after 84.1 s in the first build, 83.6 s in the clear, and 83.8 s in 0.2.0. At 400, 0.2.0 already fills the 32 cores,
and the second build had about 300 runnable threads. So the miss seems to come from sharing one machine, but no run on many machines has shown that.

- Python waits for the gate twice for each file, in `open` and in the `ioctl` of `isatty`. In long run queues that may explain the slowest readers. It is a guess.
- A shorter time slice or a higher priority for the answering thread gave nothing above the noise in a toy with two pipes, and was not built.
- AWS-LC seeds itself from CPU jitter, which took about 30 ms for each agent in the profile.
- The cipher itself is about 1% of the samples. The rest of the agent's profile is flat, and its 35% more CPU at 1,008 nodes is unexplained.

## A second pass

**The limit is still missed in two runs of three.** On a quiet machine, in turn, with both built without LTO:

| | 0.2.0 | 0cf4501b |
| --- | --- | --- |
| the last healthy one serves | 85.7, 84.9, 85.0 | 85.8, **101.9, 97.8** |
| the median one has its files | 45.6, 45.1, 45.0 | 45.5, 45.4, 48.6 |
| agents' CPU for each GB | 44.6, 43.6, 42.6 | 45.0, 44.0, 46.4 |
| the whole machine's CPU-s | 1,693, 1,564, 1,528 | 1,786, 1,708, 1,767 |

In the run of 101.9 s the median was on time, so something held up a few nodes by 17 s. That is [traced below](#the-late-nodes-followed-a-slow-planner).

These are single runs on a slower machine, whose cores were full for the whole load in every one. † marks those that ran under `perf`.

| build | serves | |
| --- | --- | --- |
| 0.2.0 | 97.3† | So it misses there too. |
| b63ebf7f | 92.5, 96.3†, 90.7† | Other work ran beside the first. |
| that, with the gate at nice -15, thin LTO, and no search for mapped writers behind a gate | 99.2 | Agents' CPU was no less: 51.5 a GB, against 49.9 to 50.7. |
| the same without LTO, and in the clear | 88.4 | 46.5 a GB. |

The agents' logs show that the loads themselves were late, by up to 8 s and often by whole racks, so the guess about Python's two waits is at most a part of it.
Of 55 s of that load, in CPU-s:

| | 0.2.0 | b63ebf7f |
| --- | --: | --: |
| the agents' main threads, and `run` | 1,083 | 1,068 |
| the agents' other threads | 16 | 45 |
| the gates | | 76 |
| the readers | 192 | 261 |
| idle | 442 | 271 |

In the main threads, sockets and the runtime take about 440, and the system calls for each file about 140. Those are where a tenth could be won. No function has over 3%.

| change | its own gain | |
| --- | --- | --- |
| The gate at nice -15; thin LTO | None seen | Dropped. |
| No search for mapped writers during a gated load | At most 29 CPU-s, by the profile | It is in 0cf4501b, and was then undone: a separate review saw that an early reader could end well on root's write. So today's build has that cost again. |
| One spare buffer for TLS reads | Not measured alone; `malloc` had grown by 7 CPU-s | Kept. |
| TLS seeded from the kernel | Not measured alone; 30 ms an agent is 12 CPU-s | Kept. |

## The late nodes followed a slow planner

**We had blamed CPU, and that was wrong for the long misses.** Four more runs of 400 nodes on a quiet machine, at 3292de58, served after 85.8, 85.2, **98.4** and 86.8 s.
The machine's CPU differed by under 2% between them. In the bad run only three nodes of one rack were late. The worst had lost its planner, and had then followed another that a fault had hit.
It got a third of its rate for 10 s. Being behind, it then fetched first what others lacked, so its engine waited 12 s for one file.

64 nodes reproduce that, if a rack's planner freezes 4 s after the next in line has dropped to a twentieth of its link. That node elects itself, and its plan for one member
takes away its own upstreams. So it sees no jam, and does not stand aside. Its mates leave a healthy planner for it as their calls get through.
Each run below had three such racks, on a busy machine. On time is 39.5 to 40.1 s.

| rule | the last healthy node has read its files (s) | in the simulator |
| --- | --- | --- |
| None | 39.9, 39.6, **46.1** | |
| A planner makes no ring in mid-load until it has heard half of its domain | 39.5, **47.9, 45.1** | It cut the worst of 36 runs from 35.6 to 26.3 s, with queues that favour small packets. On real links nearly all mates arrived, and the slow node still planned. |
| A member stands aside for 20 s after another planner has called it slow | 39.5, 39.8, 39.6, 39.5 | Two tests of links that were always slow failed. |
| **The same, but only while its link is choked and not jammed** | 40.1, 39.9, 39.7, 39.6 | Those two pass. |

That rule is **not in the product**. It is [stand-aside.patch](stand-aside.patch), with its test, and applies to a506d6af. It [proved not to be enough](#with-all-of-that),
and with it one of the simulator's 259 tests failed, for a cause that we have not traced: seed 3303 of `Uneven` stalled.

This does not help if the link slows and the planner fails within a second of each other, since no verdict comes in time. We did not run 0.2.0 on these faults,
so it is only a guess that encryption's longer handshakes made the case more common.

At 1,008 nodes, under `perf`, the slowest took 31.2 s in 0.2.0 and 35.8 s at 3292de58, in one run each. Agents chose a planner 1,071 times in the first, and **6,589** in the second,
and used 1,551 and 1,866 CPU-s. So planners change while CPU is short. We have not shown which of the two causes the other.

## Fewer system calls

The counts are for one node and 1,200 files. CPU is for 40 nodes, from one profile each on a busy machine, where all processes together took about 170 CPU-s.

| change | system calls | CPU-s |
| --- | --- | --- |
| The gate keeps its notes in shared memory, and opens a file once | 46,100 to 27,600 | 6.6 to 4.8 |
| The agent does not watch a folder again for each file | 3,600 watches became as many `stat`s | 4.1 to 3.5 |
| A short read of inotify's events is the last | 18,700 reads to 13,300 | 0.8 to 0.6 |
| The agent asks for its user once | 16,600 to 1 | Too little to see |

That is about 1.5% of the whole. Half of an agent's time is in user space, with no function over 1.4%, and a third is in sockets and `epoll`. These were weighed and left:

- **Events in place of `run`'s ten looks a second** would save about 1.5%. A spoilt lease would need inotify, and by default a user gets only 128 of those.
- **The sentinel's search** costs under 1%, and guards against a wrong answer.
- **Python's `isatty`** reaches the gate for each file. All of a reader's calls into FUSE are 1% together.

## With all of that

This was 04d2ee3c with the rule for standing aside, on a quiet machine, without LTO. It also has the hop's own TLS records. 0.2.0 did not run beside it.

| | limit | runs |
| --- | --: | --- |
| 400 nodes with faults: the last healthy one serves (s) | 90 | 85.2, 85.3, 87.3, **111.7** |
| agents' CPU for each GB | | 41.4, 43.1, 43.4, 46.2 |
| the machine waited for its host (CPU-s) | | 1, 8, 13, 79 |
| 1,008 nodes: the slowest wait (s) | 32 | **33.1, 32.6** |
| choices of a planner there | | 8,074, 7,479 |

**So the rule is not enough.** In the bad run a whole rack was late. Its worst node had again left a healthy planner for one that a fault had hit, 20 s into the run. We do not know why that one did not stand aside.
Next try staying with a planner that works until the load is over, and keeping an early load in order unless a fault has hit its own node.
At 1,008 nodes, the slowest changed planners only from the 40th second, when the first loads were ending.

## A slowdown that was the host's

400 servers with quick engines had served after 45.5 s at a506d6af, and then after 50.6 s at 2c1ba1e2 on another host. We suspected parts, slices, the record of loads and the new cipher.
**Run in turn on one host, builds from before and after those changes do not differ,** and both miss the limit of 41.4 s. We did not run a506d6af there, so a loss between it and 7b495528 is not ruled out.

| | 7b495528 | 42d469d6 |
| --- | --- | --- |
| the last serves (s) | 53.9, 49.5, 50.6 | 51.2, 52.3, 50.3 |
| agents' CPU-s for each GB | 45.5, 42.6, 43.1 | 43.2, 44.1, 42.4 |
| the machine waited for its host (CPU-s) | 69, 21, 26 | 32, 31, 4 |

A run takes about 1,650 CPU-s with its setting up, and 32 cores have 1,325 in 41.4 s. The agents also started over 4 to 9 s.
A warm `run` of 20,000 files took 1.0 to 1.3 s at 7b495528 and 0.7 to 1.0 s at d4f5433b, on a busy machine. So the cost of its last look is older too.

With 48 nodes the profile is flat, and no function has 2% of an agent's time. Packets take 19%, socket calls and `epoll` 12%, the chains and their sets 11%, and the runtime 8%.
Two changes were tried, and **neither was kept**. [The patch](small-chunks.patch) has both, and applies to d4f5433b. Its two tests have not been run.

| change | its own gain, in one profile of 46,000 samples |
| --- | --- |
| Small chunks go on in the coding that came, on slow links too | About 2%, in opening, reading and coding. But the largest agent grew from 9 MB to 17. |
| Short work on a message is timed by the wall clock | 0.2% |

| 48 nodes, side by side on a busy machine | 7b495528 | d4f5433b | with the patch |
| --- | --- | --- | --- |
| the last serves (s) | 39.4, 40.3, 39.5 | 40.5, **43.8**, 38.9 | 40.2, 40.0, 40.2 |
| agents' CPU-s for each GB | 56.9, 53.7, 61.1 | 57.7, 54.6, 61.0 | 55.7, 52.8, 60.3 |

In two more pairs, the patch served after 39.9 and 40.0 s, against 39.8 and 39.1. In the run of 43.8 s only two nodes were late, and a healthy node had been judged to be at half speed for 11 s.

Each file also costs about 19 `stat`s, which are 2.5%. They guard against links and writes by root, so we left them.

The restart of 400 with faults kept its 90 s in three runs of db1fb0a1: 86.6, 86.2 and 88.2 s, with 46 CPU-s for each GB and under 1.04 copies from storage.
7b495528 had taken 85.7, 87.7 and 85.9 s in an earlier sitting. 0.2.0 did not run beside db1fb0a1.
