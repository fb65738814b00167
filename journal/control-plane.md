# What planning costs

No process may handle every node's every chunk, and neither etcd nor a node should work harder
because the fleet beyond its own domain has grown. So there are two levels of planner, chunks are
offered between neighbours, and etcd holds only membership. This is the check on that design.

## Method
Real processes and a real etcd under the external judge on kernel-shaped links, in racks of 16, all
loading one version. **One run at each size**, of `f2e1c8b` with the counters of `803cecd`. Other
work had the machine oversubscribed, so CPU times are rough, and the two large runs missed their
limits (58 s and 32 s; the first also read one chunk twice, after a read had failed). The order in
which chunks are relayed changed afterwards, in `18c9cc9`.

Messages and bytes are the agents' `control_messages`, `control_bytes` and their `_received` twins,
scraped after the load. They leave out handshakes, TCP's own overhead, and requests for chunks,
which go with the data. CPU, threads and sockets come from `/proc`. A planner is also an ordinary
node, so its row includes relaying and hashing a whole copy.

| | 64 nodes | 400 nodes | 1,008 nodes |
| --- | --: | --: | --: |
| domains | 4 | 25 | 63 |
| model | 240 MB | 128 MB | 32 MB |
| chunks | 1,920 | 4,800 | 1,080 |
| slowest wait | 20.3 s | 59.3 s | 35.6 s |

## Agents
Totals for the load, sent and received together.

| | | 64 nodes | 400 nodes | 1,008 nodes |
| --- | --- | --: | --: | --: |
| median agent | messages | 5,011 | 13,187 | 4,670 |
| | kB | 76 | 294 | 196 |
| | CPU seconds | 1.2 | 2.1 | 0.7 |
| | most TCP sockets seen | 21 | 29 | 26 |
| median domain planner* | messages | 9,377 | 23,192 | 10,895 |
| | kB | 171 | 620 | 359 |
| | CPU seconds | 1.6 | 3.2 | 1.1 |
| | most TCP sockets seen | 43 | 59 | 47 |
| fleet planner | messages | 9,791 | 40,551 | 22,607 |
| | kB | 175 | 1,411 | 641 |
| | CPU seconds | 1.6 | 4.5 | 2.0 |
| | most TCP sockets seen | 42 | 96 | 112 |

\* Taken to be the agents with the most messages after the fleet planner, one for each other domain.

The fleet planner had the most messages and CPU in every run, and used under a tenth of a core. At
400 nodes another agent had more bytes, 1,638 kB. No agent was seen with over 6 MB of its own memory.

The median agent handles 2.6, 2.7 and 4.3 messages for each chunk, in 0.03%, 0.2% and 0.6% of the
model's bytes. The three scenarios differ in link speed and in how loads arrive, so that rise is not
the fleet's size alone, and these runs cannot tell the causes apart.

## etcd
From its own `/metrics`. CPU includes answering a scrape every two seconds.

| | | 64 nodes | 400 nodes | 1,008 nodes |
| --- | --- | --: | --: | --: |
| from its start to the end of the load | gRPC messages, both ways | 1,900 | 24,177 | 57,925 |
| | kB, both ways | 198 | 1,975 | 5,486 |
| | CPU seconds | 1.0 | 7.1 | 10.9 |
| | writes | 132 | 804 | 2,020 |
| while agents join | kB for each agent | 2.2 | 3.4 | 4.0 |
| idle, afterwards | requests a second | 22 | 145 | 355 |
| | kB a second | 1 | 12 | 26 |
| | share of a core | 2% | 8% | 17% |
| | most resident memory, MB | 53 | 171 | 409 |

An agent costs two writes when it joins, and a renewal every three seconds. **A load writes nothing**:
the count of writes stood still once the last agent had joined, and requests came at about the idle rate.

## Threads
Counted for every process, every two seconds, and the same at all three sizes: an idle agent has 1,
a loading agent 1, and a waiting `run` 1. An agent has 2 for a moment as it starts. These links are
slow (at most 12.5 MB/s), and threads were not counted on fast ones.

## What does grow
- **The fleet planner's connections**: one for each domain. Its messages beyond a domain planner's
  were 400, 17,000 and 12,000. In the large runs that is 4 and 11 for each chunk of the version, so
  it is fair to say that at these speeds its batches save little. It is still a cost for each domain
  and each read of storage, where the 1,008 nodes made a million chunk transfers. Heartbeats slow
  down as followers grow; each new plan takes time at least in proportion to their number.
- **The seat list.** The three most senior members of each domain watch every domain's seat, so a
  fleet starting from nothing costs etcd about 3 x domains² entries: 12,000 at 63 domains, and by
  arithmetic 1.2 million at 625 (10,000 nodes), which was not run. With one node to a domain, every
  node is such a watcher. The other members read only eight seats.
- **etcd's total** is linear in nodes, since each holds a lease and a connection.

The first two are exceptions to "no worse than its own domain". A third level of planner would
remove the first, and nothing measured here calls for one. The second is kept on purpose.

## A peer that asks and never listens
A control connection's queue was bounded by time, since a silent peer is hung up on. But one that floods pings is not silent.
In a test, the relay had heard 97,538 when it had answered 9,216, so its inbox grew as well as its outbox. Hanging up
at a full queue would also drop a peer that is only slow. Instead the relay stops reading a connection while 1,024 of
its messages wait, in either direction. A slow peer is heard again as soon as it catches up, and one that never reads falls silent.
Two peers that both fell that far behind would stop hearing each other, and reconnect after about 5 s.

## Sending the seats to fewer agents
We built two ways, and removed both in 98e3935. In each, everyone else knows the ten most senior seats.

- **Holders** (6f6cdf5): only a seat's holder follows the whole list, and a deputy asks for it when it begins to plan.
- **Seniors** (b474646): only the ten senior seats do, and any other agent when it begins to plan for the fleet.

Kilobytes that an agent received from etcd in its first 25 s, median / mean, by the kernel's count for each
connection. All joined at once (`--example stampede`), with no load. The machine was busy, and runs that it starved
until agents gave up on etcd were dropped, which left three to five for each figure. Each is the worst of its runs.

| agents, domains | three in each domain (kept) | holders | seniors |
| --- | --: | --: | --: |
| 64, 4 | 3.4 / 3.3 | 3.4 / 3.3 | 3.5 / 3.4 |
| 400, 25 | 4.4 / 4.5 | 3.3 / 3.3 | 3.4 / 3.5 |
| 1,008, 63 | 4.5 / 5.1 | 4.1 / 4.2 | 3.3 / 3.5 |
| 400, 150 | 12.6 / 13.3 | 2.2 / 7.3 | 2.1 / 3.2 |

etcd's CPU time varied more between runs than between designs. And this is the price, in copies read from storage.
It is **simulated**: the mean of 20 seeds on 30 racks of 4 (`--example seats`), with faults 1 to 1.5 s into a 4 s load.

| fault | three in each domain | holders | seniors |
| --- | --: | --: | --: |
| the fleet planner dies, no etcd | 1.01 | 1.01 | 1.01 |
| the 10 senior seats die | 1.07 | 2.50 | 2.67 |
| the same, no etcd | 1.06 | 7.27 | 19.26 |
| the 25 senior seats die | 1.18 | 2.81 | 2.91 |
| the same, no etcd | 1.18 | 16.94 | 19.54 |
| 4 junior racks are cut off, no etcd | 1.70 | 1.70 | 4.04 |
| the same, and 2 of their seats die | 1.71 | 3.23 | 4.03 |

We had expected "holders" to be nearly free. But the senior seats are the oldest agents, which an upgrade may well
take together. Even with etcd up, a deputy then elects itself and reads before the longer list arrives.

No list of a fixed length can do better without etcd. If any two domains that are cut off together are to share one
copy, one of them must already know the other, and that takes half of domains² entries in all. So we pay up to 10 kB
an agent, once, and not for each load. In whole racks, 13 agents of 16 pay nothing: the median is the same at 25 and 63 domains.
Deputies could get the list from their seat's holder, which would spare etcd and not them; that was not built.

## Asking everyone for status
`status` took 9 to 16 s on [real machines](real-machines.md) while 2,400 agents loaded, 16 to a core. We found two causes.

**Every answer crosses the asker's link, which the load is filling.** A loading node's answer was 240 bytes, so 576 kB
for the fleet, on a link of 1.25 MB/s. To see that here, we ran 900 agents in 150 domains on 0.5 MB/s links under the external
judge, and asked through a different agent every few seconds. Of 2.3 s, listing the members took 0.2 s, and a spokesman
typically had its domain in 0.2 s. The rest was queueing, and the last 22 domains were not asked until others had answered.
Since e3ed3c3, answers are compressed and all domains are asked at once. Ranges are over every question put while all
900 were loading, in three or four runs each (two for the crowded core):

| | before | after |
| --- | --: | --: |
| the asker has a core to run on | 2.0 to 2.8 s | 0.8 to 1.6 s |
| it shares one with 15 busy processes | 3.0 to 3.5 s | 1.7 to 2.1 s |

**A crowded core.** With 2,400 agents on this one machine, near the end of their load, we got one answer from each commit: 4.5 s before and
5.6 s after. The asked agent ran for 0.2 s of that, and spent 3.1 and 3.7 s waiting for a core. The change does nothing for
that. We have not repeated the run on real machines, so we cannot say what is left of the 9 to 16 s.

Spokesmen are also raced now, where each used to get 5 s in turn. By the timeouts, a frozen one costs 2.5 s where it cost 5,
and a domain that is cut off 5 s where it cost 15.
