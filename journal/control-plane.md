# What planning costs

No process may handle every node's every chunk, and neither etcd nor a node should work harder
because the fleet beyond its own domain has grown. So there are two levels of planner, chunks are
offered between neighbours, and etcd holds only membership. This is the check on that design.

## Method
Real processes and a real etcd under the external judge on kernel-shaped links, in racks of 16, all
loading one version. **One run at each size**, of `f2e1c8b` with the counters of `803cecd`. Other
work had the machine oversubscribed, so CPU times are rough, and the two large runs missed their
limits (58 s and 32 s; the first also read one chunk twice, after a read had failed). The order in
which chunks are relayed changed afterwards, in `18c9cc9`, and [who knows the seats](#the-council) in 85b82cd.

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
- **The seat list**, for the twenty agents on [the council](#the-council): about 125 bytes for each domain as the fleet starts.
- **etcd's total** is linear in nodes, since each holds a lease and a connection.

The first two are exceptions to "no worse than its own domain", for one agent and for twenty, however large the fleet.
A third level of planner would remove the first, and nothing measured here calls for one.

## Sending the seats to fewer agents
At first the three most senior members of each domain watched every seat, which is 3 x domains² entries, and the others polled for
the oldest eight, which makes etcd read them all. We built two leaner ways, and removed both in 98e3935. In each, everyone else knows the ten most senior seats.

- **Holders** (6f6cdf5): only a seat's holder follows the whole list, and a deputy asks for it when it begins to plan.
- **Seniors** (b474646): only the ten senior seats do, and any other agent when it begins to plan for the fleet.

Kilobytes that an agent received from etcd in its first 25 s, median / mean, by the kernel's count for each
connection. All joined at once (`--example stampede`), with no load. The machine was busy, and runs that it starved
until agents gave up on etcd were dropped, which left three to five for each figure. Each is the worst of its runs.

| agents, domains | three in each domain | holders | seniors |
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

No list of a fixed length can do as well without etcd. If any two domains that are cut off together are to share one
copy, one of them must already know the other, and that takes half of domains² entries in all. For a while we took that as
a reason to keep the whole list. But most of the price above came from choosing the *oldest* ten, and not from the length.

## The council
Since 85b82cd, every agent watches the same twenty seats, and only their holders watch the rest. So whoever is elected
already has the whole list for its roll call, and nothing in `chain` changed. No agent polls, and a join reads no seats.

A seat's holder claims a vacant chair by compare-and-swap, so up to twenty domains the council is simply the seats. Beyond
that, the first councillor moves the others about until no more than an eighth of the seats in a row, by age, has none of them.
An upgrade that takes the oldest agents together then leaves a candidate whom everyone knows.

Kilobytes from etcd for each agent, measured as above. Each figure is the worst of three runs, alternating with b292663.

| agents, domains | before: median / mean / most | council | slowest first view, s: before | council |
| --- | --: | --: | --: | --: |
| 64, 4 | 3.3 / 3.2 / 3.4 | 2.7 / 2.7 / 3.2 | 0.06 | 0.09 |
| 400, 25 | 4.4 / 4.4 / 5.7 | 4.1 / 4.2 / 8.0 | 0.16 | 0.31 |
| 1,008, 63 | 4.3 / 4.9 / 10.1 | 4.6 / 4.8 / 14.8 | 0.48 | 0.58 |
| 400, 150 | 12.6 / 13.1 / 18.8 | 3.9 / 4.8 / 23.7 | 0.23 | 0.27 |
| 1,200, 600 | 68.4 / 67.5 / 102 | 4.3 / 5.7 / 77.5 | 1.68 | 0.58 |

At 600 domains etcd used 4.8 to 8.3 s of CPU, against 11.6 to 13.4 s. Below that, runs differed more than designs.

Copies read from storage, **simulated**, on racks of 4 (`--example seats`): the mean of 20 seeds at 30 racks, and of 6 at 150.

| fault | 30 racks: before | council | 150 racks: before | council |
| --- | --: | --: | --: | --: |
| the fleet planner dies, no etcd | 1.01 | 1.01 | 1.00 | 1.00 |
| the 10 senior seats die | 1.07 | 1.07 | 1.01 | 1.00 |
| the same, no etcd | 1.06 | 1.06 | 1.01 | 1.01 |
| the 25 senior seats die | 1.18 | 1.17 | 1.03 | 1.03 |
| the same, no etcd | 1.18 | 1.17 | 1.03 | 1.03 |
| the senior five sixths die, no etcd | 1.18 | 1.17 | 1.17 | 1.20 |
| all but 4 junior seats die | 1.15 | 1.14 | 1.07 | 1.07 |
| the junior third is cut off, no etcd | 1.64 | 1.64 | 1.79 | 1.79 |
| 4 junior racks are cut off, no etcd | 1.71 | 1.71 | 1.90 | 1.90 |
| the same, and 2 of their seats die | 1.91 | 2.12 | 1.90 | **4.83** |
| the 4 racks before those are cut off, no etcd | 1.72 | 1.71 | 1.89 | **4.85** |

A cold start of 400 agents scattered over 150 racks read 1.000 copies in three simulated runs of each, and took 55.1 to 56.0 s
against 55.7 to 56.5 s before. The external judge on kernel-shaped links gave 56.9 s for 85b82cd and 56.6 s for 6ec23a8, one run each, at 1.0 copies.

**The price.** Domains that can reach no councillor read a copy each, until etcd gives them a new one. That is the rows in bold,
and it is also what happens if all twenty die within one lease, where before it took the death of every seat. We saw it because
85b82cd split the last gap in the middle, which left the last few seats without a councillor. When the other 146 of 150 seats died,
it read 124 copies with no etcd. With etcd it read 7.5 copies that peers held, which breaks the simulator's rule against stampedes.
The old design read 1.06 there, and gave those same two figures once all 150 died. 6ec23a8 takes the youngest seat instead.
That helps the rows with junior survivors in a fleet that started at once, but in one that has grown since, only the eighth is assured.

Everyone hears of each change of councillor, so that is not strictly constant. Growing seat by seat to 600 domains took 24 moves, and
replacing them all, oldest first, took 8, besides the refilling of vacant chairs. Each vacancy draws a claim from every other seat.
A new fleet's council is its oldest seats until the first councillor has spread it, at four moves a second.

Not built: letting each domain know the seats just senior to its own, with referrals in the election. Deputies are on nobody's list,
so those whose neighbours had all died would still find no one, and the ranges would make etcd read every seat.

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
that. [The next section](#2400-agents-on-nine-machines) repeats it on real machines.

Spokesmen are also raced now, where each used to get 5 s in turn. By the timeouts, a frozen one costs 2.5 s where it cost 5,
and a domain that is cut off 5 s where it cost 15.

## 2,400 agents on nine machines
We ran 2,400 agents in 150 domains on nine virtual machines of 8 cores, so **up to 34 agents shared a core**. A tenth held storage and one etcd.
Each agent and each rack had a link that the kernel limited, to 0.625 and 1.25 MB/s: half of `whole-fleet`'s, or 1/20,000 of the target's.

With that scenario's BF16 model, at half its size, the cores were full, and `status` took 7.4 and 8.9 s. A rack of 16 needs 1.4 to 1.9 cores to
load at `whole-fleet`'s rates, as we measured on six machines with cores to spare. So the 9 to 16 s, on one core a rack, were mostly waits for that core.

For the rest we used a cheaper model, 38 MB of random bytes in 128 KiB chunks, which left the machines 54 to 79% busy over a run.
Of a typical 3.5 s, the list of members took 0.9 s to cross the asker's link, and the answers 2 s. The asked agent used 0.24 s of CPU and the command 0.15 s, on 3.1 MB of JSON.
Half of that named standbys that sent nothing, and `ls` fetched every load that it never shows. We dropped both, and the client no longer copies the reply before it parses it.

The two builds took turns, with three loads each, and all 14,400 copies were right. While all were loading, we asked at about 15, 35 and 55 s.
These are seconds, with the worst of each load. All 2,400 answered every `status` and `ls`.

| | idle, before | idle, after | loading, before | loading, after |
| --- | --: | --: | --: | --: |
| `status` | 0.70, 0.70, 0.69 | 0.67, 0.66, 0.71 | 5.1, 3.3, 3.8 | **3.4, 3.1**, 2.8 |
| `ls --fleet` | 0.79, 0.73, 0.81 | 0.81, 0.79, 0.85 | 5.5, 4.2, 4.1 | **3.3**, 2.9, 2.5 |
| `pin --fleet` | 3.1, 3.2, 3.3 | 3.2, 3.3, 3.2 | 11.2, 12.1, 10.2 | 9.5, 19.3, 10.4 |
| `evict --fleet` | 3.2, 3.3, 3.2 | 3.2, 3.2, 3.2 | 8.5, 7.2, 6.5 | 9.1, 10.9, 7.3 |

So four of 18 questions still missed 3 s, on links half as fast as that goal was set for. The loads took 117 to 121 s before and 118 to 123 s after, against a floor of 61 s.
They had few chunks for so deep a fleet, and we did not look further. Not built: asking the seats, and letting each name its own members.
That would spare most of the 0.9 s here, and nothing on a real link, but a domain whose seat is vacant would go unseen.

[Commands](fleet-commands.md#on-2400-agents) take longer, since they make a connection to every node.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/registry.md) leaves out.

**etcd**

For `https://` URLs there are `--etcd-ca`, `--etcd-cert` and `--etcd-key`, which are read again for each new connection. A user
(`--etcd-user`, `--etcd-password-file`) needs to read and write the prefix `/chainload/` and nothing else. One etcd
serves one fleet, so two releases of the chart that share it are one fleet. Node names should be distinct within a domain. Two agents with one name both work, but log an error, and `doctor` warns.
Two that advertise one address cannot both be reached: fleet commands and `doctor` then fail, and name them.

```text
/chainload/members/DOMAIN/NODE    ADDRESS                under a 10 s lease, renewed every 3 s
/chainload/seats/DOMAIN           ADDRESS NODE           held by the domain's senior member
/chainload/council/NUMBER         ADDRESS DOMAIN/NODE    twenty of the seats, which stand for fleet planner
/chainload/sites/SITE/NUMBER      ADDRESS DOMAIN/NODE    twenty of a site's seats, which stand next
/chainload/recent/DOMAIN/NODE     LABELS                 under a 10 minute lease, renewed every minute
/chainload/uses/DIGEST            SECONDS                when the version was last used, for gc, by 16 digits of its digest; uses/since dates the list
/chainload/record                 SEALS JSON             what the fleet should hold
```

After NODE may come a tab, and something that tells two agents of one name apart.

The agent with the oldest key is the most senior, and the most senior agent that answers is the planner. An agent that
crashes and is back within its lease keeps its place.

Each domain's senior agent holds its *seat*, a key that tells other domains whom to call. If every agent watched every seat,
etcd's work would grow with the square of the fleet. So up to twenty seats form a *council*, the candidates for planner of the
fleet, and only they need the full list. Every other agent watches just its own domain, the council and the record. The
council's first member keeps it a mix of old and young agents, so that restarting the oldest does not empty it.

A domain's name is a path, and its slashes appear as `%2F` in keys. An agent in `zone-a/pod-2/rack-17` also watches the
councils of `zone-a` and of `zone-a/pod-2`, whose members watch the seats of that site. So when a site is cut off from
the rest and from etcd, its domains still choose one planner, and read one copy from storage between them.
