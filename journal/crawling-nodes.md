# What a crawling node cost its neighbours

> History: [slow-links.md](slow-links.md) replaces the detectors that were mended here.

The judge's storm, 400 agents with twelve at 5% among other faults, had gone from 56-59 s to 61.7 s. We had put that down
to noise. Three more seeds took 63.8, 62.1 and 62.7 s, and each node's rate over time showed healthy nodes standing still for
4.5 s at a stretch, always just after a slow one in the ring.

`shapes` had missed it: its faults outlast the load, its victims are fixed, and its queues are shallow. So we wrote `storms`, in which
faults heal mid-load, victims are drawn afresh and a buffer may hold sixteen chunks. Three nodes at 1% cost the others 10 to 12 s there.

## Four bugs

| bug | how it showed | cure |
| --- | --- | --- |
| A source's first chunk was counted into its rate over 150 ms, and then multiplied by the 12 s that it had taken to get a window | A crawling node had 959 fetches in flight. When it recovered, nothing urgent could pass them, and its rack fell to half speed | Learn the delay first (ca0ab7c) |
| An upstream that had not yet answered was taken to be at full speed. A jammed one's beats get through, but our subscription waited behind its chunks | The 4.5 s stalls, each time the slow node was let back into the ring | After 200 ms it counts as stopped (6d21f95) |
| A node at a trickle pings everyone, its candidates for planner included, and they hung up on a ping | It passed over the two best candidates, joined the wrong planner, and had no route for seconds, again and again | A ping is allowed there (4b97578) |
| An outcast is fed by its whole rack. Fifteen streams into 125 kB/s all stalled, so it seceded and read storage alone for 30 s | On real links only: the storm's slowest *faulted* node took 92.3 and 92.4 s, over the judge's 90 | Three fetches at a time while choked (cc0db02) |

Simulated, in seconds over a floor of 38.4 s: the mean and the worst of 16 seeds, from `cargo run --release --example storms`.

| | packed: d3321e3 | 27aa609 | scattered: d3321e3 | 27aa609 |
| --- | --: | --: | --: | --: |
| no fault | 1.4, 1.6 | 1.3, 1.6 | 2.4, 3.3 | 2.4, 2.7 |
| 1% nodes | 12.8, 17.7 | 1.9, 2.2 | 7.1, 12.8 | 4.2, 8.4 |
| 5% nodes | 4.1, 7.7 | 2.1, 2.7 | 3.9, 10.3 | 3.1, 4.9 |
| 20% nodes | 2.7, 4.8 | 2.4, 6.7 | 4.8, 9.2 | 5.3, 11.5 |
| 50% nodes | 2.8, 5.0 | 2.3, 3.1 | 4.9, 10.6 | 5.3, 14.1 |
| 3% planner | 2.8, 5.2 | 1.7, 2.1 | 2.8, 4.8 | 2.8, 5.3 |
| 5% uplink | 1.8, 2.2 | 1.8, 2.1 | 3.2, 5.2 | 3.9, 11.1 |
| storm | 2.2, 5.1 | 2.4, 10.2 | 4.4, 10.0 | 3.6, 5.1 |
| 1% nodes, deep queues | 10.7, 17.4 | 2.4, 3.0 | 8.0, 11.7 | 4.4, 9.7 |
| 5% nodes, deep queues | 5.7, 7.9 | 2.6, 3.2 | 3.5, 4.1 | 3.4, 5.9 |
| storm, deep queues | 4.0, 5.9 | 2.4, 2.8 | 4.5, 12.0 | 4.3, 6.6 |

The gain is for crawlers. The other rows move both ways, and three new worst runs, of 10 to 14 s, have not been traced.

On real links, the last cure alone, with six of 48 nodes at 5% for 25 s, two seeds:

| | slowest healthy, s | slowest faulted, s | secessions | copies from storage |
| --- | --- | --- | --- | --- |
| before | 41.6, 41.6 | 81.6, 80.2 | 9, 6 | 1.23, 1.08 |
| after | 41.2, 41.6 | 64.2, 64.1 | 0, 0 | 1.00, 1.00 |

The storm itself, old and new in turn on an idle machine, seeds 1 to 3:

| | slowest healthy, s | slowest faulted, s |
| --- | --- | --- |
| d3321e3 | 62.5, 59.6, **62.6** | 84.5, 81.5, **91.6** |
| 27aa609 | 56.3, **56.6**, 56.1 | 77.9, **82.4**, 77.6 |

## What lost

All were behind switches in f81f842. Simulated figures are from drafts of `storms`, so compare them only within a row.

| idea | result |
| --- | --- |
| Keep a choked node out of the ring for 20 s, not 5 | 3.06 s over the floor against 2.98. Before the window was cured it was far worse, which is how we found that bug |
| A new domain planner carries on with the old one's route | 2.39 against 2.40, and it needs a new wire protocol |
| Take from any standby whenever hungry, as far as fetches do not queue | 3.53 against 3.24: slow nodes do it too |
| Give way on a standby whose upload queues, and take from any when the chain runs dry | Kept in 7d798b3, and removed in 111f965; see below |

The last was a delay signal. If the bypassed node is slow by itself, the queue is at its end; if we crowd it, the queue is at the standby, where we
feel it too. In the simulator it ended a stable state in which a healthy node stayed at half speed for as long as the fault lasted. None of 28
real runs lost that much without it, so there was little to gain.

| slowest healthy wait, mean and worst | without | with |
| --- | --: | --: |
| simulated, scattered, three nodes at 50%, over the floor | 4.9, 15.1 | 3.1, 4.4 |
| simulated, the same at 20% | 5.6, 12.4 | 4.2, 8.1 |
| real (floor 24 s), scattered, 50%, ten seeds | 26.4, 29.1 | 26.4, 27.1 |
| real, scattered, 20%, four seeds | 27.6, 28.2 | 28.2, 30.2 |
| real, scattered, 5%, six seeds | 26.6, 27.6 | 26.4, 26.8 |
| real, two full racks, 50%, four seeds | 25.5, 25.9 | 25.7, 25.8 |
| real, two full racks, 20%, four seeds | 25.7, 26.3 | 26.2, 26.3 |
| real, scattered, arrivals over 12 s, six seeds | 27.3, 28.1 | 27.0, 27.8 |

Faulted nodes finished about a second sooner with it. The real pairs ran side by side on a busy machine, and "with" also had cc0db02.

## Still weak

- In the simulator, nodes at 20% or 50% in small racks can cost a neighbour up to 17 s. The worst that we saw on real links was 5 s over the floor.
- A small rack that has fed a bypass cannot catch up, because its upload is always full. Finished racks have idle upload, but
  may not send it what it holds already. That costs 2 to 3 s, simulated.
- A node that secedes stays alone for 30 s, even if its link recovers at once.
