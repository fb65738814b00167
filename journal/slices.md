# Chains for parts of a version

## The problem

A 1.3 TB model is split over four servers, and each needs a third of it. The chains knew only whole versions: one ring in a domain, one among domains, and
any head could read any chunk. A ring breaks at a node that does not want a chunk, and so does a lane.

## The design

The chunks that the same nodes want are a *slice*, and each slice gets the layout that a version had: its own ring, seeds, lanes and gateways. The planners run their old
functions once for each slice, and merge the results into one link for each pair of nodes. A domain wants the union of its members' parts. The account that keeps promise 5
is about chunks, and did not change. Five things had to be added, because a head reads only what it wants.

- An ask names the part that it is for, and a thief robs only a reader that has some of it.
- The fleet's planner says which slices are still unread. Only their loaders are dealt heads, or count as hope in an inquiry.
- Heads go to the classes in turn, across domains too. Where classes outnumber heads, the turn moves every 20 s, and those who wait are told so, which slows their backstop.
- Slices are read abreast. By arithmetic, reading the shared tenth first takes 39 s where the floor is 33.3, and drawing each head's chunks at random takes 35.8.
- A loader whose part is all read will soon be free to lend, so an inquiry waits for it.

**Options that were not built.** One ring for each class would bring shared files over an uplink once for each class. Relaying unwanted chunks needs memory and link
that a node does not have. Naming each lane's chunks in a plan would take about two bytes a chunk, so a plan names slices and arcs.

## What each step gains

These are **simulated**, at 1/10,000 of 100 Gb/s links, by `cargo run --release -p chainload-sim --example parts`. A figure is the worst healthy wait over that node's floor,
which is its part over its link, or the version over storage if that is more. "Mixed" is racks of 16, 16, 16, 8, 4, 2 and 2.

| step | shape | before | after |
| --- | --- | --- | --- |
| a class stands together in the ring | mixed, 4 stages | 1.17 to 1.29 | 1.10 to 1.12 |
| | the same, with classes drawn at random | 1.24 to 1.33 | 1.14 to 1.16 |
| a node that wants much more is gone around, and carries no lane | one node in eight wants the whole | the least fed node got an eighth of its link | three fifths |
| the plan goes around a slow node, and around a domain for the slices that only its slow members want | two slow nodes of one class, one alone in its rack | 1.54 | 1.27, and 1.28 to 1.45 in three other orders |
| a holder of a part is slow only if its loader is short of chunks | whole loads from two such holders | up to 1.19 copies read | 1.00 |
| lanes in proportion to a slice's share of a node's load, 32 for all of it (not kept) | mixed, 4 stages | 1.10 to 1.12 | 1.13 to 1.16 |

The last was meant to save links where there are hundreds of slices. It is kept with 64 for 32, and its gain was not measured by itself.

Four seeds of each shape, before the two steps about slow nodes and holders. With no faults, storage was read at most 1.000 times, and no uplink took in over 1.04 copies.

| shape | floors |
| --- | --- |
| mixed, 2, 4 or 6 stages | 1.06 to 1.13 |
| mixed, 4 stages drawn at random, or arriving over 10 s | 1.14 to 1.17 |
| 16 racks of 4, or 48 of one, 4 stages | 1.08 to 1.11 |
| 4 racks of 16, 16 classes of experts | 1.06 to 1.07 |
| mixed, 64 classes of experts, on an earlier build | 1.04 to 1.05 |
| mixed or racks of 4, with two nodes slow, two frozen and two heads dead | 1.19 to 1.32 |
| mixed, 4 stages and one node in eight whole, on an earlier build | 1.23 to 1.40 for the parts, and 1.04 to 1.06 for the wholes |
| 16 nodes with random ranges of any length, on an earlier build | 1.80 to 2.06, though the last ends by 105 s |

## On real processes

An outside check ran 64 agents in the mixed racks, with 4 stages, on shaped links. The floor is 33.3 s. The machine had 32 cores and a load of 80 to 130,
and these are single runs with no older build beside them. Every load got the right bytes. The miss was not traced.

| seed | no faults, s (limit 39) | copies read | with faults, s (limit 43.5) | copies read |
| --- | --: | --: | --: | --: |
| 1, before the steps about slow nodes | 37.5 | 1.001 | 41.1 | 1.028 |
| 2 | 38.3 | 1.002 | 40.9 | 1.017 |
| 3 | 38.4 | under 1.02 | 40.9 | under 1.15 |
| 4 | **41.6**, with a median of 36.9 | 1.004 | 42.0 | 1.022 |

Beside a collapsed link, whole loads were held up for over 10 s in 1 trial of 88 on an early build, and in none of 88 on the last.
Our own checker's `parts` stretch found that trimming ended an early reader of another part. Once that was mended, it held on eight seeds.

## What failed

- **A few more bytes in each message.** With a fixed size for every message, 720 seeds of whole loads played exactly as before. With true sizes, four tests of pinned orders failed,
  since a byte or two reorders a run. So all that a message says of parts now goes in an annex, which whole loads do not send (`talk/annex.rs`). That file is there only for this, and can go when the orders next change.
- **The annex first lost the exits' slices,** and uplinks took in 1.4 copies. The simulator now puts messages through the encoding whenever a scenario has parts, which is how it showed.
- **Finished loaders did not lend,** since once nothing was left to read when one had finished. With the inquiry's haste, that failed 9 of the first 1,000 random seeds.
- **"Wait" counted as hope for every part.** Two seeds in 1,900 then waited over a minute behind a mate that they could not reach. It now counts only for a node with no upstream, while no failure is known.

## A separate review

It ran real agents on shaped links, at a load average of 80 to 200, once each. Every reader got the right bytes, and every load on a live node ended.

| tried | found |
| --- | --- |
| 14 nodes: 2, 3, 5 and 7 parts, overlapping patterns beside whole loads, cancelled and staggered readers, seven loads on each node, and a class that storage refuses | No rack read a chunk twice. Links took in at most 1.05 of what was asked for, but 1.27 with seven parts of which most had 1.4 MB. That was not traced. |
| Crashes, freezes, reboots and no etcd, together | All live nodes loaded. |
| 64 classes of experts, in 2,000 files | 18.5 s, where storage needs 16. One copy was read, links took in 1.10, and the busiest agent used a fifth of a core. A real model has a hundred times as many chunks, which was not tried. |
| **64 nodes that each want a random quarter** | 34.8 s, and 27.7 on a later build. Links took in 1.72 and 1.40. The first run had some 280 verdicts, and changed its fleet planner. Agents logged 13 and 4 reads of storage that timed out, and racks read 0.2% again though no fault was injected. We suspect full queues, but did not show it. Not mended. |
| `split-replicas`, seed 4, cold, on a later build | 37.5 s. That does not explain the 41.6 s above, which stays a miss. |
| Simulated: whole loads beside a holder of a half or a tenth, whose link has 1% to 50% | 21 to 24 s, against 23 to 29 beside a whole holder; but 32.7 for a tenth at 1%. No rack read again. |

**`split_replicas_go_round_their_faults` plays one order, and others miss its limit.** Of twelve, three were over its 43.3 s, with 43.6, 44.5 and 47.0, and a fourth was on the line. The best took 37.9.
Two of the three other orders that were first tried had missed too.

## What remains

- Two of the simulator's first 6,000 seeds of `parts` fail, neither on promise 5. Two more are mended. In 4967, "wait" slowed the backstop although nothing was granted.
  In 5942 the simulated reader took up an offer from an agent that had died, after a trim, which the real client does not do.
  2461 stalls for a minute after every agent has crashed while one has no etcd, and 3279 does behind an uplink at a twentieth. Those two were not traced.
- The node after a slow one can get too little from the one before, and is then judged slow itself. That is the 1.45 above.
- Parts of very different sizes are right, but the narrow ones are slow: they share their upstreams' links, and slices are read abreast whoever waits for them.
- Where every node wants different scattered chunks, plans are large and costly. A simulated fleet of 64 such nodes read storage at a sixth of its rate for its first 4 s, and was not played to its end.
- A loader does not lend. If none of a class can read storage, it uses the idle nodes of its own domains, and those of others only once the other slices have been read.
