# Streams on a full link

With the rebuilt core, the external judge's `ten-gigabit` took 6.99 s with nothing wrong, against a floor of 6 and a limit of 6.8.
It has eight nodes, 1 GB/s links, 4 MiB chunks and 5 ms of queue. Unless said otherwise, figures are from one quiet 32-vCPU AMD EPYC
virtual machine, with builds that had no link-time optimisation. Every run is listed. The old core was not run beside these.

## The cause
The first guess was the window's slower start. But a trace showed a node landing 40 chunks in each 200 ms all through the load, where
its link carries 47. A window of 30 ms earned a stream for every 4 MiB, and those streams overflowed the link's queue together.

| 3 GB, one run each, with tracing | s | packets sent again |
| --- | --- | --- |
| as it was | 3.62, 3.85 | 60,000 |
| with BBR | 3.55 | 79,000 |
| a window of 10 ms | 3.69 | 53,000 |
| at most two streams | 3.47 | 44,000 |
| the same, with a window of 10 ms | 3.49 | |
| one stream | 3.40 | 29,000 |

A fixed limit will not do. Five streams took 2.41 s in `weights-25g`, against 2.12 and 2.07, because they had no CPU left for coding.
And distant sites, or a cloud that limits each connection, need many streams whose threads are all idle.

## The rule
A stream whose thread is waiting for the link is filled before the next is used, up to half a window at the best speed that it has shown.
A stream that is busy or slow gets help as before.

| 6 GB, nothing wrong, with tracing | s |
| --- | --- |
| without the rule | 6.99 |
| **half a window** (kept) | 6.66 |
| a whole window | 6.85, 6.65 |
| a whole window, however busy the thread | 6.56 |

Half was kept so that a second stream is always tried. With a whole window, the four phases with faults took 7.15, 7.19, 6.52 and 6.51 s.
In `weights-25g` it took 2.13 s with half a window, 2.11 and 2.24 with a whole one, and 2.70 without the rule.
Unshaped, two hops took 0.95 s with a whole window and 0.90 without the rule.

## Result
| `ten-gigabit`, s | limit | seed 1 | seed 2 | seed 3 |
| --- | --- | --- | --- | --- |
| clean | 6.8 | 6.78 | 6.59 | 6.63 |
| five-percent | 7.2 | 6.72 | 6.67 | 6.87 |
| half-speed | 7.2 | 6.69 | **7.35** | 6.94 |
| frozen | 7.2 | 6.49 | 6.77 | 6.57 |
| one-percent | 7.2 | **9.49** | **7.28** | **10.47** |

**No seed passes.** The last phase was not traced when it missed, so its cause is unknown. The slow node needs 0.4 s to send a chunk, so the first
suspect is chunks that it alone holds. The chain also changed between the run that took 6.51 s and these.

- Two unshaped hops took 0.762, 0.752 and 0.767 s against a bare copy's 0.64, 0.58 and 0.59. That is **1.29 times**, where 1.5 is allowed.
  The rule has no part in it: without it, they took 0.82, 0.74 and 0.90 s, and 1.31 on a host where the bare copy took 0.8.
- The swap was cut short after one round: 0.53 s against 0.35, or **1.51 times**. An earlier build took 0.63 s.
- `weights-25g` took 2.13 s of the 2.4 allowed, but **received 0.784** of the raw bytes where 0.78 is allowed. An earlier build took **2.56** s and 0.775.
  Letting a thread code until it is 90% busy, and not 70%, gave 1.95 s and 0.71 in one run. What that costs on unshaped links was not measured, so it was not kept.
- `power-cut` ran on a machine with a load average of 110 to 270. Two seeds passed. The first took **9.2** s for one rack (limit 8.5) and **10.0** for
  everyone (limit 9). An earlier build took **30.1** s with no network (limit 30).
