# 2,000 cold servers in half a minute

## The question for many machines

Do 2,000 real, encrypted agents in 300 racks serve within 27.5 s, and 31 s with faults, when each has processor time to spare? Does one planner keep up with 300 racks on half a core?

One machine cannot say. It holds a tenth of the fleet, [which meets the target](schedule.md), and [1,000 agents already fill its 32 cores](region.md#the-question-for-many-machines).
The region's 2,400 agents kept 32 machines of 8 cores half busy at the same number of chunks a second, so we take 28 of those, and two small ones for storage and etcd.

## The first runs

They are of 6b98aa71 on seed 1, one run each, with [the rig](../testing/machines/README.md#half-a-minute) at 1/20,000. Every load got the right bytes, and storage gave at most 1.011 copies.
The machines are virtual, share their hosts, and are joined by tunnels that take about half of their busy time. A round trip is 2 ms at best.

| until the slowest healthy server serves, s | together | over 40 s | faults | planner killed | power-up |
| --- | --: | --: | --: | --: | --: |
| the goal | 27.5 | 27.5 | 31 | 31 | 31 |
| 28 machines | 50.3 | 43.3 | 42.6 | | |
| there, the racks in 15 sites | 33.8 | | | | |
| there, 700 servers in the same 300 racks | 28.8 | | | | |
| there, 2,000 servers in 112 racks | 28.3 | | | | |
| 56 machines | 30.1 | 40.7 | 38.9 | 30.4 | 29.4 |
| there, the racks in 15 sites | 31.9 | 35.1 | 37.0 | | |

**Wrong guess:** that 28 machines were enough. The median one was 62% busy, but the busiest had nothing left, and every chunk passes through each of them ten times.

**The bottleneck is the length of the ring of racks.** Storage had sent the last of the large model after 22 to 24 s in every run. It then needed 5 s to go round with no fault, and 16 s with faults or arrivals.
Delays in a ring add up: each of 12 thin uplinks, 20 slow servers and 20 frozen ones is gone around by itself, and holds up all who come after it meanwhile. Fewer racks cure it, even on the crowded machines.
Sites shorten the path, but put all of a site's imports through one rack.

## Shortcuts

**Decision.** From 200 domains on, each imports from a second one as well: the one before it in another ring, whose order is drawn by lot. It takes each chunk from whichever offers it first.
Two such rings put every place a dozen hops from any other, and nobody feeds more than two. Only the coordinator's layout changes, since a domain could already have several primaries.

These are simulated with 400 servers in 160 racks: the slowest and the median wait, as means of three seeds. With faults, the slowest probably sit behind a thin uplink, but are not counted as struck.

| `storage deep`, s | together | over 40 s | faults |
| --- | --- | --- | --- |
| one ring | 23.7, 22.0 | 27.5, 13.4 | 35.0, 34.3 |
| **shortcuts** | 23.7, 20.9 | 23.4, 13.5 | 32.2, 20.9 |
| only among a sixth of the racks | 24.5, 21.8 | 25.9, 13.4 | 32.2, 23.9 |
| two shortcuts each | | | 32.5, 21.0 |

With 2,000 real agents on 56 machines, they alone took 30.1, 40.7 and 38.9 s to 30.9, 28.3 and 34.4, one run each. The median with faults fell from 37.7 s to 27.9.
The five racks that then took over 31.0 s were all on one machine. The two runs had different machines.

**What they cost.** Where links and not storage are the limit, a small rack has no upload for a second successor. The first build began at 48 domains, and this is why it does not.

| simulated, slowest wait over the floor | one ring | shortcuts |
| --- | --: | --: |
| 400 servers over 150 racks, three seeds | 1.16 | **1.33** |
| the same with faults | 1.42 | 1.34 |
| the same over 18 s | 1.56 | 1.43 |
| 224 racks of one, and a model of 400 chunks, one seed | 1.30 | 1.11 |
| 224 racks of one to three, the same | 1.65 | 1.30 |

So the threshold lies between two cases that we measured, and is no more exact than that. A long ring with full links and many chunks may lose by it.
Versions that are loaded in parts get no shortcuts.
Nor does any ring but the outermost, since a site's exit would feed one as well as the next site. With the threshold at 48, a site of 4 racks beside one of 52 came last in 9 of 10 loads, and in 1 of 7 without shortcuts.
That the exit was the cause is a guess, and a long ring inside a site now has its delays back.

| rejected on paper | why |
| --- | --- |
| Use a shortcut only while our own link has room | Whoever is slowed by another's shortcut would then use its own, as bypasses once did. |
| Make it a standby | A standby gets only what a slow successor leaves unused, and in a stalled ring nobody is slow. |
| Sites that the coordinator makes up | Real sites gained only half as much, above. |

**Wrong guess:** that storage idles from 3 to 6 s. Its log dates a request by the last write to the socket, and the burst before had filled those. Storage is full from 2.4 s on.
Those 2.4 s are elections and the large manifest, which is not scaled down, and alone takes 0.7 s to read.

## etcd in a cold start

We then played [the region](region.md) on the same 58 machines, with one member of etcd where its first runs had three. These are single runs, on seed 2.

| 2,400 blank agents, one member of etcd | slowest, s | copies | fleet coordinators at the end |
| --- | --: | --: | --: |
| 0.3.0 | 649 loads unfinished at 150 | 1.55 | 30 |
| 2b05d694, on other machines | 91.0 | 1.18 | 60 |
| 38cfd17e | 106.3 | 1.02 | 1 |

A leader of etcd that is a second behind with its writes refuses renewals. Each agent then ended its session and registered again, every 3 s, which kept etcd behind for 48 s. Leases ran out, ranks changed, and coordinators with them.
An agent now keeps its session through that one error. And where every agent of a new fleet tried to write its first record within 2 s, a large fleet now spreads that over a minute. We did not measure the two apart.

That ended the loop, **but not the miss.** In that run etcd answered almost nobody for 4 s. Most agents then read manifests from storage, 130 MB of them, which at this scale took it half a minute. That stampede is not traced.

## The last runs

[The benchmarks](../docs/benchmarks.md#2000-cold-servers) have them: 38cfd17e in turn with 0.3.0, with three members of etcd. **The target is missed:** no run together kept 27.5 s, though three came within 1.1 s.

- After two rounds one machine was 90 to 95% busy in every phase, and its own servers were the slowest. We stopped the third round unread, left that machine out, and played three more. All five rounds are on the page.
- An overloaded machine now delays only its own servers. In the two worst phases of the last three rounds, 34.1 and 43.1 s, the next machine's slowest took 28.5 and 27.4 s. Under 0.3.0 it delays everyone.
- The coordinator needs up to 0.60 cores, for a goal of a half.
- In one run with no fault injected, racks read 0.14% of the bytes twice. One machine's agents reported it, and none logged a proof of failure. We did not trace it.
- The region took 66.4, 62.3 and 65.8 s, and 0.3.0 took 60.8, 62.6 and 99.6. In our first, storage gave a third of its rate for 5 s, perhaps while adapters took turns, and 262 verdicts were passed, against 2.

**What is left.** About 1.3 s pass before the first large read, headers take storage about 0.7 s, and the last chunk needs 1 to 3 s to reach everyone.
Ending the large model before the rare one would hide that tail. The rare one's lenders would first have to fill storage by themselves, and they read one chunk a request.
