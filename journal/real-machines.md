# Real machines

One machine hides what separate ones do, so we ran the target at 1/1000 on 400 virtual machines, and the whole
fleet on 150. The drivers are in [testing/machines](../testing/machines/README.md). Every run used new random bytes
and a three-member etcd (one member, to test the fix below), and every load was checked with SHA-256 against the
source. **None got a wrong byte**, and all finished but seven that we timed out while testing that fix.
Every run is below, the bad ones too.

All figures are measured, with bytes and rates scaled down together, so the floor is the real one.
A wait includes starting the agent. Copies are from storage's own log.

Caveats:
- The machines were joined by tunnels that run on their own cores, and speeds vary between runs. Processors
  differed by up to a factor of 2. A tunnel that has been idle can hold up a first packet, for seconds.
- Links were limited by `tc` (HTB) on each machine, each way, with packets under 256 bytes going first. Storage
  was nginx behind HTB, with a class for each agent. The hosts' TCP used BBR.
- Agents' memory is their anonymous memory, sampled each second, beside the tiers.

## 400 machines
One core each, 25 domains of 16, 640 MB in 1,200 files, 128 KiB chunks, 12.5 MB/s links, storage at 40 MB/s and
2 MB/s to each, 60,000-byte packets, and debug logs on. **The floor is 51.2 s.**

**The 25 MB/s uplinks were not limited**, since separate machines share no link that we could shape. We counted
what crossed each domain's border every second, and replayed it through a 25 MB/s queue. "Queue" is the furthest
that any uplink would have fallen behind. It could carry 1,280 MB in 51.2 s.

| run | commit | slowest healthy | median | slowest struck | copies | most MB into, out of a domain | queue |
| --- | --- | --: | --: | --: | --: | --: | --: |
| clean | f2e1c8b | 52.8 s | 52.6 s | | 1.000 | 646, 629 | 0 s |
| clean, one machine unreachable (below) | 4de9926 | **90.6 s** | 52.1 s | | 1.103 | 669, 633 | 0 s |
| clean, overlapped (below) | 4de9926 | 85.6 s | 55.3 s | | 1.68* | 830, 751 | 2.6 s |
| clean, overlapped | 4de9926 | 100.5 s | 53.1 s | | 1.16* | 747, 643 | 0.1 s |
| slow and frozen, overlapped | 4de9926 | 81.4 s | 54.7 s | 75.4 s | 1.480 | 744, 701 | 4.1 s |
| **power loss** | 4de9926 | 61.6 s | 55.0 s | 84.7 s | 1.782 | 962, 1,012 | 11.7 s |
| **partition** | 4de9926 | 52.5 s | 52.2 s | 52.4 s | 1.388 | 742, 652 | 0.6 s |
| **clean** | 3aa02c5 | 53.0 s | 52.1 s | | 1.000 | 657, 633 | 0.4 s |
| **clean** | 3aa02c5 | 52.6 s | 52.3 s | | 1.000 | 647, 634 | 0 s |
| **clean** | 3aa02c5 | 52.7 s | 52.1 s | | 1.000 | 646, 634 | 0 s |
| **slow and frozen** | 3aa02c5 | 53.3 s | 52.2 s | 72.4 s | 1.000 | 650, 635 | 0 s |

\* By the agents' count, because storage's recorder started late. Five more runs never began: we had failed to
make their models.

- **Slow and frozen:** 12 links at 5% from 8 s to 28 s, and 12 agents stopped from 12 s to 32 s.
- **Power loss:** at 19 s, one whole domain and one machine in each of 16 others. They came back 3 s later with
  empty memory and no disk tier, so they could not have finished before 73 s.
- **Partition:** five domains and one member of etcd, cut off from the rest from about 14 s to 34 s. Both sides
  could reach storage, and each read for itself what it lacked.

In the three clean runs on 3aa02c5, the busiest planner used 5.4 CPU-seconds and 7.2 MB, no more than the busiest
plain relay. The busiest member of etcd used 3.6 CPU-seconds and 151 MB.

### What went wrong
For some minutes, two machines' tunnels were sick. Some peers could not call them, and their own plain HTTP
requests to storage, which do not involve Chainload, were up to 30 s late for the start. We infer the cause from
that; we did not see inside the tunnels. Both machines were well again for the last four runs.

1. **A node that can call but cannot be called cost its successor 39 s.** The planner rightly cast it out. But
   it kept its upstream, which now also fed its successor, so both got 4 MB/s, and the six after them finished at
   62 to 74 s. That broke the 90 s target for a healthy node. The other 24 domains finished within 54 s.
   bb1c985 feeds an outcast from the whole ring instead. We tried it on 14 machines in one domain, dropping all
   calls to one, with 160 MB (floor 12.8 s), alternating the commits. Before it (3aa02c5), 1, 3 and 3 loads were
   still unfinished at our 28 s timeout. After it (53efdce), the slowest took 19.2, 19.3 and 19.0 s, and the
   median 14.6 s. So it helps, but one healthy node still pays about 5 s. We did not repeat the 400 with it.
2. **We had scheduled runs 73 s apart**, so that run spilled into the next three. Their slowest machines began
   14 to 30 s late, and agents left over from one run took part in the next. We repeated all four.
3. **The most senior seat was one of the sick machines.** In the power loss run, only 11 domains followed it at first.
   The others rightly chose another planner, each group read storage for itself, and they merged at 37 s. So its
   1.78 copies are mostly that partition, not the power loss. We did not repeat it.
4. **A domain that is catching up takes more than an uplink would give.** After the power loss, the emptied
   domain drew up to 83 MB/s. Behind a real uplink its queue would have reached 11 s, and its sender's too.
   So that run's waits may be too good. The external judge's `larkspur-storm` reboots a rack behind a limited uplink.

## 96 machines, after the planning changed
The planning code changed a good deal after those runs, so we ran 9d203ab on 96 machines in 6 domains of 16, with
everything else as above. Each run ended everywhere before the next began, and none was repeated. All 768 loads
got the right bytes. Later commits have not run on separate machines.

| run | slowest healthy | median | slowest struck | copies | most MB into, out of a domain | queue |
| --- | --: | --: | --: | --: | --: | --: |
| clean | 52.8 s | 52.1 s | | 1.000 | 647, 568 | 0 s |
| clean | 53.0 s | 52.1 s | | 1.000 | 647, 547 | 0 s |
| clean | 52.9 s | 52.1 s | | 1.000 | 647, 545 | 0 s |
| slow and frozen | 52.9 s | 52.1 s | 71.9 s | 1.000 | 650, 556 | 0 s |
| power loss | 54.9 s | 51.9 s | 73.9 s | 1.010 | 922, 759 | 9.7 s |
| partition | 52.2 s | 52.0 s | 52.6 s | 1.468 | 685, 542 | 0.7 s |
| the only holder at 5% | 54.8 s | 54.6 s | | 0.849 | 647, 555 | 0 s |
| a machine that peers cannot dial | 61.6 s | 52.3 s | 54.8 s | 1.000 | 656, 588 | 0 s |

- **Slow and frozen:** three of each, one to a domain, at the times above.
- **Power loss:** at 18 s, one whole domain and one machine in each of four others, back 3 to 4 s later with nothing.
  The emptied domain again drew more than an uplink would give, up to 76 MB/s, so these waits may be too good.
- **Partition:** two domains and one member of etcd, from about 14 s to 34 s. Both sides could reach storage.
- **The only holder** had loaded the version beforehand, and its link was at 5% from 8 s until after the rest had
  finished. It was cast out at 10.5 s, and the rest read from storage what it had not yet sent.
- **Cannot be dialled:** one machine dropped every call to its agent's port, and was cast out at 3.8 s. The other
  five domains finished within 52.4 s, but **its 15 healthy neighbours took 53.3 to 61.6 s**, and twelve of them
  finished after it did. So the cost is not confined to one node. We did not find out why.

## The whole fleet
2,400 agents in 150 domains, one domain to each one-core machine, at 1/10,000: 64 MB in 1,200 files, 32 KiB
chunks, 9,000-byte packets. Each agent had its own namespace and a 1.25 MB/s link. Here **the 2.5 MB/s uplinks
were limited**. Storage gave 4 MB/s, and 0.2 MB/s to each agent. The floor is 51.2 s, and the commit 3aa02c5.
A restart is SIGKILL and empty tiers. The 400 were two or three in every domain.

| restarted | slowest | median | copies | busiest planner | busiest member of etcd | `chainload status` mid-load |
| --- | --: | --: | --: | --: | --: | --: |
| 400 | 58.1 s | 56.9 s | 1.000 | 2.5 CPU-s, 3.9 MB | 13.0 CPU-s, 470 MB | 1.1 s |
| all | 85.1 s | 60.7 s | 1.000 | 3.6 CPU-s, 6.9 MB | 17.8 CPU-s, 542 MB | 15.9 s |
| 400 | 57.8 s | 56.8 s | 1.000 | 3.2 CPU-s, 5.6 MB | 14.0 CPU-s, 528 MB | 0.8 s |
| all | 85.2 s | 58.2 s | 1.000 | 3.6 CPU-s, 6.7 MB | 16.8 CPU-s, 436 MB | 11.2 s |
| 400 | 58.8 s | 57.0 s | 1.000 | 2.8 CPU-s, 5.1 MB | 13.4 CPU-s, 403 MB | 1.0 s |
| all | 73.5 s | 56.8 s | 1.000 | 3.6 CPU-s, 6.2 MB | 15.3 CPU-s, 466 MB | 9.3 s |

A planner's CPU includes its own relaying. etcd's is over 66 to 68 s, and its busiest second took 1.1 cores.

When all restart, 16 loading agents and the tunnel share one core, and the slowest waits are on the machines that
ran short of it. Those under 80% busy, 113 to 121 of the 150, finished within 62.5, 60.4 and 58.5 s. We did not
repeat it with more cores. `status` heard from all 2,400 every time and fitted one screen, but took 9 to 16 s
when all were loading, and we did not find out then how much of that is the crowded core.
[We looked into it later](control-plane.md#asking-everyone-for-status).

## A few machines
12 agents in 3 domains with the links above, on 240 MB, so the floor is 19.2 s. The commit is 0b03131.

| fault | slowest | copies | what we saw |
| --- | --: | --: | --- |
| power loss on 4, with disks capped at 10 MiB/s | 20.5 s healthy, 58.1 s struck | 1.015 | see below |
| 4 disks full, and 4 filling mid-load | 20.2 s | 1.000 | one `not kept on disk` on each |
| the next load, with space freed | 20.4 s | 1.000 | written to disk again, with no restart |
| every clock off by up to a day, etcd's too; two thirds jump an hour mid-load | 20.3, 20.7 s | 1.000 | no extra election |
| 1% loss each way, 60,000-byte packets | 20.6, 22.7, 20.8 s | 1.000 | one failed storage read in all |
| 1% loss each way, 9,000-byte packets | 21.2, 21.2, 21.8 s | 1.000 | one extra election in all |
| one link at 5%, one agent frozen, for 10 s | 22.2 s healthy, 32.1 s struck | 1.013 | |

The power went at 12, 18, 26 and 34 s. The first two machines were still loading, had nothing on disk afterwards,
and fetched everything again. The third had finished loading but not writing: it restored 92 MB and fetched the
rest. The fourth restored all 240 MB, at its capped disk's speed. The drivers' very first run, of 640 MB on these
12 machines at 2babd5f, took 53.4 s.

## How to put many agents on a machine
Three tries, each with 192 agents on 12 machines at 1/10,000, all restarting:

| an agent's link | cores | commit | slowest | what was wrong |
| --- | --: | --- | --: | --- |
| `--max-send-rate`, storage limited by machine | 1 | 5e182c1 | 84.8 s | CPUs 92% busy. 36 of them alone took 60.7 s |
| the same, with more storage for each machine | 2 | deca074 | 78.1 s | nothing limited receiving: the fastest took 42 s, under the floor, and starved others |
| a namespace with a shaped link | 2 | 50d8df1 | 56.8 s | kept |

The first two also showed that when storage's queue grows past a second, the 1 s connect timeout fails thousands of
reads before they begin. They are retried, and copies stayed at 1.04 or less.

We first counted a domain's outgoing bytes at the sender, and saw 72 MB/s leave a 2.5 MB/s link: that count includes
what the sender's own queue drops and TCP sends again. Receivers count them now.

## 96 machines in 24 domains (d3321e3)

The same links and etcd, with more domains than the council has chairs. Uplinks were counted, not limited; replayed at 25 MB/s, their
longest queue was 0.1 s. All 480 loads matched the source.

| run | slowest healthy, s | slowest struck | copies from storage |
| --- | --: | --: | --: |
| no faults | **53.2**, 53.1 | | 1.000 |
| three nodes at 5% and three frozen, for 20 s | 54.0 | 73.0 | 1.000 |
| eight domains and one etcd member cut off for 20 s | 54.8 | 53.4 | 1.319 |
| a domain and four machines lose power | 54.8 | 77.4 | 1.001 |

## 96 machines in 24 domains, again (27aa609)

The same layout, links and struck positions, on new machines, with a new model for each run.
All 672 loads matched the source. Replayed at 25 MB/s, no uplink's queue reached 0.1 s.

| run | slowest healthy, s | slowest struck | copies from storage |
| --- | --: | --: | --: |
| no faults | **53.3**\*, 52.8, 52.5 | | 0.997\*, 1.000, 1.000 |
| three nodes at 5% and three frozen, for 20 s | 52.9 | 72.3 | 1.000 |
| eight domains and one etcd member cut off for 20 s, from storage too | 54.4 | 71.7 | 1.055 |
| the same, with both sides reaching storage | 52.7 | 53.7 | 1.291 |
| a domain and four machines lose power | 55.5 | 72.7 | 1.000 |

\* Our start signal reached every machine 0.6 to 0.9 s late. That counts in the waits, and storage's recorder missed the first reads.

- **The partitions** ran from about 14 s to 34 s. In the first we put storage on the larger side by mistake, so the other had no source
  and lost the whole 20 s. We then added the second, which is the one to compare with d3321e3.
- **The power** went at 17 s, and the machines were back with nothing at 21 s. At d3321e3 they were back at 24 s, which explains most of
  the struck machines' gain. The slowest healthy wait is 0.7 s worse than then, in one run of each.

## 400 machines, until serving (b61206e)

One core each, at 1/1000 with 128 KiB chunks, and uplinks counted but not limited. Replayed at 25 MB/s, none fell behind. Storage served one copy in every run.

| run | records | last healthy server serving, s | median | verdicts | bypasses |
| --- | --: | --: | --: | --: | --: |
| `serving` | 400 | **91.4** | 84.8 | 4 | 14 |
| `nightly` | 400 | 89.1 | 88.2 | 10 | 51 |
| `bad-night` | 388 | 83.9 | 83.1 | 54 | 131 |
| `fp8` | 388 | **90.9** | 88.1 | 9 | 5 |
| `serving` | 388 | 84.2 | 83.0 | 13 | 7 |
| `nightly` | 388 | 84.0 | 83.2 | 1 | 58 |
| `serving`, losing a machine | 388 | 83.9 | 83.0 | 3 | 2 |

- Before the patient rules, a healthy fleet of this size logged 128 to 211 verdicts and 386 to 532 bypasses.
- The 91.4 was one server's. Its weights were whole with everyone else's, but its stand-in engine took 6 s longer, on a core that was 82% busy. The next was serving after 85.4 s.
- **Five times are only lower bounds.** Twelve machines were lost before we had collected their records. We should have collected after every run.
- A third `nightly`, `incompressible` and the whole fleet of 2,400 were not run. Six machines that were still busy with other work, and so probably slow ones, were replaced by spares beforehand.
