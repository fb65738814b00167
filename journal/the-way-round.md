# A chunk's way round

**The problem.** 400 machines in 25 racks took 1.25 limits to load 490 chunks, and 1.33 with faults. The goals are 1.11 and 1.2.
[Their traces](where-the-time-goes.md#hard-cases-the-worst-first) blamed chunks that were slow to leave the rack that read them, and chains that filled slowly.

**Decision.** Where the way round is long, a chunk goes ahead of all others inside the domain that read it, and heads read further ahead.
The coordinator says so in a permit, if there are 16 domains or more, the version has under 64 chunks for each hop, and that domain has at most two heads.

## The simulator shows it

`cargo run --release --example tail` has the same racks, chunks, rates and storage. Its machines are all alike, and its agents have their manifest about 0.7 s sooner.

| before, in seconds | real, two runs | simulated, four seeds |
| --- | --- | --- |
| the median wait | 59.0, 60.3 | 57.9 |
| the slowest | 65.4, 63.2 | 59.0 to 59.8; 60.6 to 61.2 with links up to 6% slower |
| the slowest healthy, with faults | 69.8, 67.7 | 61.3 to 63.2 |
| the longest stay in a rack | 42 in the second | 33 |
| idle until the chains have filled | 5.0, 4.5 | 3.2 |
| idle in the middle | 1.7, 1.6 | 2.1, with 0.6 of headers |
| idle over the last twentieth | 1.2, 2.8 | 1.5 |

It showed a second cause, which the real traces had not. **The last chunks were read at 45 s,** though storage needs 16.
A head waits while its chain has 0.4 s for it, which here is four chunks, and a sound ring keeps more than that at some of its links.

## What each change gains

These are simulated, and the limit is 51.2 s. The first row is the mean of four seeds. The others have one, or two with faults.

| | slowest | median | longest stay | idle at the end | slowest and median with faults | slowest, early |
| --- | --: | --: | --: | --: | --: | --: |
| before | 59.4 | 57.9 | 33 | 1.5 | 62.5, 58.1 | 61.7 |
| first until its exporter has it | 58.3 | 56.9 | 7.9 | 0.9 | | |
| and heads read 16 chunks ahead | 56.6 | 55.7 | 8.4 | 0.1 | 61.6, 56.8 | 58.1 |
| **and first all the way round its rack** | **56.6** | 55.7 | 8.0 | 0.1 | **61.2**, 56.1 | **57.9** |

That is 1.11 limits, and 1.20 with faults. Reading 12, 24 or 50 chunks ahead gave 56.6 or 56.7 s too.
The last row matters when an exporter fails after it has a chunk, since its lane then moves further round. It is also the simpler rule.

With 127 real agents in [the small scenario](where-the-time-goes/last-chunk-stays-home.toml), one run each, the longest stay fell from 0.4.0's 21 s to 7. Racks with no slow node were whole after 42.4 s, for 44.1.

Elsewhere the rules gain little. These are simulated without and with them: the slowest, and then the median.

| | without | with |
| --- | --- | --- |
| 2,000 servers in 333 racks, one seed (`storage`, `large target`) | 24.1, 20.8 | 24.1, 22.1 |
| the same with faults | 40.7, 24.6 | 40.6, 22.3 |
| 188 servers in 32 racks, one seed: together; over 40 s; with faults | 23.7; 20.7; 32.1 | 23.6; 21.1; 31.4 |
| 60 racks of one to six, with 490 chunks, means of 16 seeds | 61.4, 57.9 | 63.1, 57.6 |

In the second row, servers behind a thinned uplink count as healthy, and need 25.6 s for it alone. We did not trace the slowest. The last row's means hang on three runs of [N300](bugs/N300-slow-verdict-fulfils-itself.md), and its middle seeds took 59.6 and 59.5 s.

The restart of 400 with slow, frozen and dead nodes was played only in the simulator. On eight fresh seeds every healthy engine had its weights after 40.5 to 43.7 s, where 51 s would do to serve within 90.

## What lost

Unless said otherwise, these are of 100 hosts and half the model, on two seeds. Beside them, the first rule alone took 29.7 s, for 30.1 before.

| attempt | what happened |
| --- | --- |
| Within a rack, take first what has furthest to go | 31.0 s. On paper it is the best order for a ring. We did not find out why it loses. |
| Let importers take 1.5 times their lane | 29.9 s. They already take twice it while there is any to spare. |
| Import the newest first | 30.0 s. |
| One more chunk in each window | 29.7 s, and longer stays. |
| A head first reads the granted chunk whose exporter is nearest | Nothing, since its grant comes before its lane does. With 400 hosts, and heads made to wait for their lanes, it gained 0.2 to 0.4 s, and the wait cost 0.5. |
| The schedule ends each version sooner by eight chunks for each hop of its way round ([patch](way-round.patch)) | 400 servers on 20 models took 61.3 s for 60.7, and their median 32.6 for 31.5, over six seeds. The first two seeds had gained 1.8 s. |
| The exporter fetches straight from the reader | Not built. The reader would send 3% more than its link has room for. |
| Both rules in every fleet | With three racks, a third of all chunks go first, and a test of a bucket's jitter missed its limit. Three other tests of time failed in 1 to 3 of their rounds. |
| Both rules from 8 domains and 128 chunks a hop | Fleets of 30 racks gained up to 2.5%, but four shapes of 12 or 24 racks lost 2 to 5%, which may be noise. A late rack with half of the heads put off its first files, and its engines took 55.7 s for a limit of 51. Hence the two heads. |

## What stands in the way

Of the 5.4 s beyond the limit, in the simulator:

- **1.5 s pass before a host's first chunk.** Thirty-two heads share storage, so each first read takes a second.
- **About 1.7 s go to filling the chains, and we gained none of that.** A holder sends a chunk on once and is then idle, so the number of busy links grows with the square of the hops, and does not double.
- **0.6 s are headers, and about 0.8 s are lost while lanes cross.** Links are 94 to 95% busy while imports flow, and 98 to 100% once they have ended.
  We infer that an export and its successor's import each interrupt the ring's link, at different moments. A chunk of 0.3 ms would hide that in a switch's buffer.
- With faults, the slowest healthy host is about 5 s behind the median. Its link ran at half its rate for 9 s, in a rack with three struck hosts, and a full link never catches up.

**A lead from real machines.** In a fleet of four, whose storage was as quick as a link, a head resumed after each rest with 14, 20 and then 44 reads at once, and its peers' chunks took up to 7 s.
It seems to take the delay of sharing its own link for the store's (`member/head/depth.rs`). On links of 10 MB/s, four agents showed that: the store's delay was put at 1.3 to 2.8 s, though a read had taken 0.15.
It costs no time. Holding reads to a second's worth while a peer's chunk is late ([patch](depth-beside-peers.patch)) took the most in flight from about 21 to 10.
Loads took 34.8 s for 35.0, and the slowest chunk from a peer 3.2 s for 3.0, in three runs each. So that was not kept.

## Twenty models

An outside check of twenty models took 58 to 62 s, where 0.3.0 took 56 to 57. Storage's log showed it three quarters full for the last 20 s.
Eight versions with one server each then took turns. Each had up to 25 readers for a link that six fill, and its turn was over before the width was found again.

| real agents, on a crowded machine | slowest, s (limit 57.5) | median (limit 32) |
| --- | --- | --- |
| before | 58.6, 61.2 | 31.0, 32.1 |
| the width never grows back; or by 5% a second | 56.9; 57.7 | 32.7; 32.7 |
| such versions share readers equally | 57.2, 56.9, 58.2 | 32.8, 31.3, 32.1 |
| they share by what they have left | 55.5, 55.3, 55.6 | 30.6, 30.5, 31.9 |
| the same, with twice that share | 58.2 | 31.6 |
| the same, for two servers too | 55.5 | 33.6 |
| by what they have left, but far smaller ones go first | 55.5, 56.4, 56.0 | 31.6, 31.1, **33.2** |
| **the same, from four such versions on** | 54.9, 56.3, 55.5 | **32.0, 34.2, 34.3** |
| that again | 55.1, 55.2, 55.1 | 31.2, **33.5, 33.3** |
| 0.4.0, beside those three, on the same seeds | **59.8, 60.7, 60.3** | 31.5, **32.9, 32.1** |

Far smaller ones go first so that they need not wait for their large neighbours. The median misses its limit on some seeds, as it did, and may be half a second worse.
**It costs** those servers their turns: the first of them ends later, and the last sooner. The quarter more CPU is not won back.

## Loads that trickle into thin uplinks: a miss

Real agents still take 25.1 s, and the simulator shows that too (`shapes`, `thin: trickling`). The loads end after 21 s, and the rest is engines that wait for early files.
A rack that comes L seconds late either keeps its order, and those beyond it wait L, or gives way, and its own engines have 6.4 s of reading left at the end, less L.
So a ring through every rack needs 16 + 3.2 s at the worst L, before any overhead, and 20 s is out of its reach.

| simulated, the worst engine of three seeds | s |
| --- | --: |
| as it is | 24.8 |
| give way from a tenth behind; or only from a half | 24.8; 24.2 |
| leaders claim none of their losses | 25.1 |
| treat those within a tenth, a fifth or any distance as equally urgent | 25.8, 25.9, 27.0 |
| rings in strict order of arrival | 25.9 |

What should work is an open chain in order of arrival, whose first rack does all the reading. That needs the coordinator to know when a rack's uplink is full, and was not built.
