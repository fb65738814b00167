# A prefetch leaves room for the server

A prefetch runs on nodes that are serving. It filled their links, and the servers' own requests waited in the same queues.

Twelve agents in three racks, on kernel-shaped links of 12.5 MB/s with plain 100 ms queues, each holding a lease on a
model that it has loaded. They prefetch 160 MB in 256 KiB chunks, which cannot take under 12.8 s. A client outside the
racks sends 1 kB to three of them every 10 ms, and the figures are the worst of the three. The machine was oversubscribed
by other work. With no prefetch, the p99 round trip was usually under 3 ms, and once 13.

## What we tried
The hosts use Reno. dfa0ac4 has the rivals behind switches, and 7f768c9 removes them.

| | prefetch, s | median, ms | p99, ms |
| --- | --- | --- | --- |
| as before | 14.1, 14.1 | 17, 20 | 90, 88 |
| two thirds of the link, in whole chunks | 19.2 | 6.7 | 24 |
| four fifths, and the kernel spaces the packets | 16.7, 18.8 | 0.4, 0.3 | 30, 28 |
| two thirds, likewise | 19.3, 19.4, 21.2, 20.2 | 0.3, 0.2, 0.3, 0.2 | 14, 15, 13, 12 |
| **half, likewise** | 27.2, 28.4, 27.2 | 0.2, 0.3, 0.2 | **11, 4.6, 4.8** |

Spacing out chunks is not enough, because each still leaves in one burst. `SO_MAX_PACING_RATE` spreads its packets, at no
cost to the agent. We expected two thirds to do, but a node fetches from two or three peers, whose chunks overlap now
and then. At a half, two of them still fit the link. A prefetch has all night and a request has milliseconds, so we kept that.

## The rules
- **Only a node with a lease holds back,** both what it asks for and what it sends.
- **Only a prefetch is held back.** Each request says whether a reader is waiting for it. A node that gets such a request
  stops holding back that version, and says so in its own requests, or it would slow the reader from further up the chain.
- **The link's rate is the best that it has been seen to carry,** to or from peers. A server has normally shown it while
  loading its own model.

## The result
7e4c547 against the final code, alternately, three times each.

| hosts | | before | after |
| --- | --- | --- | --- |
| Reno | p99 round trip while all serve, ms | 96, 99, 85 | **5.9, 5.6, 6.5** |
| | that prefetch, s | 14.5, 14.9, 13.9 | 26.1, 27.0, 26.1 |
| | a prefetch while nobody serves, s | 14.5, 14.3, 14.1 | 14.5, 14.5, 14.4 |
| | a `run` that joins a prefetch after 2 s, s | 11.7, 11.6, 11.9 | 12.7, 12.7, 12.4 |
| BBR | p99 round trip while all serve, ms | 39, 35, 32 | **5.6, 4.6, 5.8** |
| | that prefetch, s | 15.2, 15.2, 15.4 | 29.0, 26.4, 28.7 |
| | a prefetch while nobody serves, s | 15.2, 15.4, 15.7 | 15.5, 15.4, 15.7 |
| | a `run` that joins a prefetch after 2 s, s | 12.8, 12.9, 12.8 | 13.8, 13.3, 13.7 |

The `run` waits up to a second longer because the prefetch had done half as much before it came. While it waits, the
servers' p99 is what it was before.

## What is left
- An idle node that is fed by a serving one gets only what that node sends, unless the chain goes around it.
- An agent that has moved nothing since it started measures its link in the prefetch's first two seconds, at full speed.
  In a run of 21 s at two thirds, that left the p99 at 47 ms. If its upstream is holding back already, it measures too
  little, and ends up at a quarter of its link.
- A rate that was measured behind a slow peer stays low until the node's next `run`. We thought of lifting the limit now
  and then to look again, but even half a second in each minute is nearly all of a p99. It now [expires](bugs/P4-pacing-starves-prefetch.md) all the same.
- Urgency goes round a ring and sustains itself. So if a `run` joins a prefetch and is then cancelled, that prefetch
  ends at full speed.
- With 4 MiB chunks on these slow links, an overlap lasts a third of a second or more. The p99 fell only from 98 to 44 ms,
  though the median fell from 8.6 to 0.2. At 100 Gb/s such a chunk takes 0.3 ms, but we have not measured that.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/operating.md) leaves out.

**What it costs a running server**

On a node where any model is leased, a rollout uses half of the link's measured rate each way, so that the server's own requests meet no queue. There is nothing to set.
To measure that rate, it runs unpaced for 2 s at first, and again each time that it has moved 16 times what it measured.
Other nodes use their whole link. So does every node that feeds a `run` of that version, up to 255 hops away, until about half a minute after that `run` has gone.
