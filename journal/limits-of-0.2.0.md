# The runs behind the known limits

[The manual](../docs/limits.md) says what is slow. These are the runs that it rests on, as they stood at 0.2.0.
The rules for slow nodes last ran on 400 separate machines at b61206e.

## The 90 s are sometimes missed

That is a breach of [promise 10](../docs/promises.md). No test shows it, since it takes 400 agents on a quiet machine, or real hardware.

- **Scaled down, there is little slack,** and [less since the fixes](cost-of-the-fixes.md). Before them, [two of 18 whole runs](../docs/benchmarks.md) missed it, by up to 1.4 s, and so did one of five that lack some results.
  On crowded hosts, an earlier commit took 96 to 111 s, and 2f93c20 with faults up to 194 s, reading 4.8 copies from storage.
- **At full size, one 100 Gb/s hop delivers 12 GB/s of BF16,** which would mean serving after 93 s. Serving after 88 s takes 13.8. See [Sizing](../docs/sizing.md).
  On one newer processor, [a single run](../docs/benchmarks.md) with memory touched beforehand gave 15.8, and four with another rig gave 9 to 11. We have not explained the gap.

## Where it is slow

- Beside flows that keep a deep queue full, a load takes 10 to 20 s to reach its share, and healthy racks may wait half a minute for a flooded one. An agent that has never seen its link free [does not reach its share](bugs/P13-flooded-link.md).†
- **Where every link is 400 to 700 ms late each way, a load took 9 to 17 floors:** [75 to 134 s against 8](proof-of-failure.md#24-machines-far-apart).† Its many false verdicts were a bug, [R9](bugs/R9-wasted-work.md): such nodes are no longer judged slow, but can still be [taken for fallen](bugs/R1-false-fall.md).
- Fast nodes in a fleet of mixed links wait 1.2 to 1.5 floors (the floor is the model's size over the tightest link), since [slow nodes are found one by one](patience.md#a-second-pass).
  If the only holder is at half speed, most loads take 1.2 floors, but the slowest has taken 1.8.
- Early loads that trickle into racks with thin uplinks take about 1.45 floors. Across sites 80 ms apart, an early load starts its engine after about 3 s, and has taken 14 to 21 s against a floor of 9.
- A lone loader borrows only from its own domain, which is [another price of promise 5](bugs/R5-lending-between-domains.md). Simulated, one that takes 4 s in a rack of 16 takes 6 s in a rack of 4, and 25 s alone.
  If its own storage hangs, rather than fails, lenders in other domains help only slowly: one such load was 58% done after 100 s.
- A fleet of one domain waits 5 s for a node that vanishes. That is the price of promise 5.
- `doctor` was within a third of what 8 and 16 cores relayed, but [overrates 32 virtual cores](full-size.md#doctor) by up to a half.
- On a link that is faster than the agents, a load now and then still codes some chunks. One of six unshaped loads took 1.14 s, against 0.73 to 0.93 s bare.
- Eight nodes on 1 GB/s links, with one frozen, took up to 7.9 s against a floor of 6 s. All three runs missed our limit of 7.2.
- 10,000 nodes have been [simulated](../docs/sizing.md) at true size only with very large chunks, and were serving after 127 s.
- [Coding](../docs/concepts/coding.md) needs spare CPU, or weights go raw. Weights that are quantised to integers shrink little or not at all.
- On a busy machine, two hops took [1.9 to 2.7 times as long](readying-pages.md#against-a-bare-copy) as a bare, unverified copy.
- A prefetch on a serving node takes nearly twice as long, and its pacing has [known gaps](prefetch-pacing.md#what-is-left).
- Models of few chunks pay for the length of the chain: 50 chunks on 16 nodes took 27 s against a floor of 16 s.†
- With 80 ms between sites and one node in each rack, a load took [22 s against a floor of 12.8 s](sites.md#on-real-links).†
- A machine that its peers cannot dial cost its own rack [up to 9 s of 52](real-machines.md).†
- A store directory that hangs while a chunk is being read from it [costs the others 12 s](reading-storage.md#opening-is-a-step-of-its-own), once.
  Any other hang of a directory costs them a second or two for each version.
- `status` and `ls --fleet` took under 1 s on 2,400 idle agents, but [up to 3.4 s](control-plane.md#2400-agents-on-nine-machines) while all loaded, 34 to a core,
  and 9 s† once those cores were full. `pin` and `evict` took 3 s and up to 19 s, and could miss a few nodes, which they named.
  A domain that is cut off makes either wait 5 s. A listing exits with 1 if any node takes over 2 s to answer.

† Seen on an earlier commit, and not measured since.

## Sizing

- 48 GB on 32 cores came at 12.1 and 12.5 GB/s.
- The middle node of a chain of three relayed 6.5 and 7.1 GB/s on 16 cores, while its neighbours had the other 16. That is twice the work on one machine.
  With all three sharing 32 cores, it relayed 6.8 and 7.0 GB/s, and 5.1 without coding.
- **10,000 nodes** in whole racks were serving after **127 s**, simulated once at the last row's rate. That is with chunks of 256 MiB, which overstates it,
  since each of the 625 racks adds a chunk's time or more. With them 400 nodes take 94 s, and with 64 MiB 93 s. Smaller chunks did not finish in 50 minutes.

## Rarer slow cases, as of 0.4.0

| when | expect |
| --- | --- |
| Every link is 400 to 700 ms late each way. | A load takes 9 to 17 floors, and a healthy node can be taken for a failed one. |
| The uplink of the rack that plans loses 30% of its packets. | Other racks take [1.3 floors](one-control-plane.md#on-a-machine-of-its-own). |
| Every agent stops for seconds at a time, two sevenths of the time in all. | A load takes 2.4 to 3 floors, and reads up to 1.4 copies. |
| A fleet of 17 domains or more loses its planner, within five minutes of loading three versions at once. | Loads wait 3 to 4 s longer than in a smaller fleet. |
| Dozens of servers each want different, scattered chunks that overlap at random. | With 64, a load takes about 2 floors, and links take in 1.4 to 1.7 times what is wanted. A few reads of storage time out, and are made again. Stages and experts did not do this. |
| The only holder is at half speed. | Most loads take 1.2 floors, and the slowest 1.8. |
| Peers cannot dial a machine. | Its rack takes up to a fifth longer. |
| Early loads trickle into racks with thin uplinks. | They take about 1.45 floors. |
| The link is faster than the agents. | A load now and then still codes some chunks, and takes a quarter to a half longer. |
| A domain is cut off. | Fleet commands wait 5 s, and a listing 2 s for every 256 silent nodes, if that is more. It exits with 1 if any node takes over 2 s to answer. |
