# Going around a slow node

> History: [slow-links.md](slow-links.md) replaces these rules, and some of the files named here are gone.

In a ring every node sends one copy and receives one, so there is no slack. Two things follow. A moment in which a
node's link is idle is lost for good, so a bypass must start at once. And upload that a bypass takes is taken from
someone, so a needless bypass makes a second slow node. Every design below met the first need. The work was the second.

We never built the obvious design, in which a planner finds the slow node and moves it behind the tail. A ring with
many heads has no tail, and a half-speed leaf would halve whoever feeds it. Left in the ring, a slow node relays as
much as it receives, and is at full speed the moment it recovers. So each node keeps *standby* links to the nodes
before its upstream, and the only question is how much to take from them.

Real figures are from the external judge on kernel-shaped links, on a busy machine, one run each unless there are
several. Simulated ones are means of three seeds from `cargo run --release --example shapes`, as multiples of the floor.
The simulator's link model changed along the way, so compare them only within a row.

## 1. Take what I fall short by (40b8702)

Each node learns its own best rate, and fills any shortfall from a standby. It passed the 16-node straggler scenario
at once (16.6 to 17.1 s, floor 16 s), which misled us. With 400 healthy nodes it logged 4,337 bypasses and took 60.5 s.
Per-link rates showed why: chains had melted into a mesh, each node taking a quarter from each of four upstreams.
One node's bypass slowed its neighbour, who then had a shortfall too, and the mesh was stable.

It also needed a rule for "perhaps I am the slow one", and that rule misfired: behind a 5% node, a healthy node
concluded that it was slow and settled at 10 to 30% (simulated: 1.7 to 1.9).

## 2. The same, with a weak hold (fdcf476)

Standbys got small windows, so that an upstream's own successor would win. **Wrong guess:** that windows decide shares.
TCP shares a link equally between streams however much each has queued. 64 healthy nodes: 20.8 and 22.2 s (floor 19.2).

## 3. Take what the bypassed node leaves (f963274, 739320d)

Every offer says how fast its sender is receiving. If my upstream receives at 40%, its upstream has 60% spare, and I
take that by spacing out my fetches. A node that is slow itself sees a healthy upstream, and takes nothing. The
"am I slow" rule disappeared.

| simulated | design 2 | design 3 |
| --- | --: | --: |
| four healthy racks | 1.21 | 1.05 |
| one 5% node | 1.74 | 1.04 |
| four 5% nodes in four racks | 2.50 | 1.29 |

## 4. Take what the standby says is spare (never landed)

Senders metered their upload and advertised what was free. It looked cleaner and was worse: 1.72 against 1.25 with
four 5% nodes. Spare capacity went to whoever took it first, so a node two places on could lock out the one that
needed it. Ownership has to follow position in the ring. Adding it on top of design 3 did not help (1.148 against
1.135 over all shapes). It was tried in a working tree only, so no commit has it.

## 5. Let the victim call it off (18c9cc9, 0ea5c06): what we kept

Design 3 can still feed itself: I take half because you are slow, and you are slow because I take half. Leaving you
20% headroom usually ends that, but not with two bypassers, and it costs a tenth of my rate when you really are slow.
Now a node that is slow with chunks on offer tells all its bypassers to stop for 0.3 s, at growing intervals. If they
were the cause, it is over. With that, headroom could fall to 5%.

| | before | after |
| --- | --: | --: |
| 1,008 nodes arriving over 8 s, real (floor 25.6 s; with the order change in [latecomers](latecomers.md)) | 35.2 s | 31.2 s |
| the same, simulated, this change alone | 37.0 s | 31.1 s |
| one half-speed node among 48, real (floor 16 s; headroom 15%, then 5%) | 19.8 s | 17.2 s |

## Time to react, and false alarms

Real agents under the external judge, three runs each, on a machine with a load average of 90 to 160 on 32 cores. Every
load is 120 MB, with a floor of 9.6 s. In a rack of 16, one node is frozen, or its link cut to 5%, 3 s in and for 15 s.
*React* is from then until its successor logs "bypassing an upstream" for it. *Wait* is the slowest healthy node's.
The calm load is four racks of 16 with no fault, so each bypass and each verdict in it is a false alarm.

| seconds, or lines logged | 1 (40b8702, built at 6ab0fc8) | 2 (fdcf476) | 3 (739320d) | 5, kept (3e14654) |
| --- | --- | --- | --- | --- |
| frozen: react | 0.12, already, already | 0.13, already, 0.13 | 0.12, 0.13, 0.16 | 0.13, 0.12, 0.14 |
| frozen: wait | 10.4, 10.2, 10.3 | 10.3, 10.5, 10.2 | 10.0, 10.1, 10.1 | 10.0, 10.0, 9.9 |
| 5%: react | already, 0.06, already | 0.03, 0.06, 0.05 | 0.09, 0.10, 0.11 | 0.09, 0.04, 0.09 |
| 5%: wait | 10.6, 10.4, 10.7 | 14.3, 14.4, 14.8 | 12.5, 11.5, 10.2 | 10.3, 10.1, 10.1 |
| calm: bypasses | 169, 149, 156 | 222, 149, 136 | 66, 45, 41 | 19, 18, 13 |
| calm: verdicts | 0, 0, 0 | 2, 2, 2 | 0, 0, 0 | 0, 0, 0 |
| calm: wait | 10.7, 10.6, 10.7 | 10.7, 10.7, 10.8 | 10.6, 10.6, 10.5 | 10.3, 10.3, 10.3 |

"Already" means that the successor began to bypass that node in the second before the fault was in place, and so logged
nothing new. Reshaping a link took up to 0.08 s, and the clock starts when it is done, so those reactions may be that
much longer. Design 2's verdicts are one node called "at half speed", and then "healthy" again. The builds differ in
more than their detectors, so the waits are not the detectors' doing alone.

All four react within 0.2 s. What the later ones gained is fewer false alarms: a ninth as many, but not none. Nearly all
that remain come in the first or the last moments of a load.

## What else went wrong

- **A flattering pace.** A node's best rate was the best half-second sample. Parallel storage reads land in bunches,
  so it read 15 on a 12.5 MB/s link, and the node bypassed a healthy upstream for good (24.3 s for 64 nodes). It is now
  the best mean of three samples, and reads no longer bunch (50d8df1): 20.4 s.
- **Aborting too eagerly.** Taking a late fetch elsewhere after 0.4 s moved 1.57 copies through a narrow uplink
  (simulated). Patience is now four times what the *alternative* takes, and three times that until the end is near: 1.01.
- **A slow rack traps chunks** that only it has read. No bypass helps, and healthy racks waited 21 s for a 9.6 s load.
  The fleet planner now lets another domain read those again: 10.6 s, for a tenth of a copy. Promise 5 is kept.
- **cubic against BBR** made no difference (5edf0bf).

## Two slow nodes in a row

Simulated means and worsts of eight seeds. A node behind two slow ones got 58% of its link while its standby sat half
idle. All standbys shared one clock for spacing out fetches, so a far one with a small allowance blocked a near one with
no limit. **Wrong guess:** that far standbys took too much. Holding them back made it worse, and showed the real cause.

| | before | far standbys held back | and a clock for each rank (1d63a2f) |
| --- | --: | --: | --: |
| four 5% nodes in four racks | 1.08, 1.22 | 1.11, 1.36 | 1.06, 1.09 |
| three 5% nodes from the start | 1.15, 1.23 | 1.31, 1.82 | 1.13, 1.19 |

## Behind a jammed uplink

At 5% of an uplink, every node in the rack is hungry, every standby looks better than the chain, and each piled on about
nine fetches. Then they aborted them. Queues passed a minute, which failed most of the [seeds](simulator.md) that failed.

- A standby that has delivered nothing lately gets one fetch, and only two are tried at once (08a2852).
- After a fetch through the uplink takes 6 s, a node has one at a time (`member/jam.rs`).
- Until one has landed, it has 1 MiB or one chunk (00de59d). A flat two fetches (d382fcb, removed in 02c01a0) cost a lone
  loader 0.4% and still failed six seeds of 100,000.
- An aborted chunk is asked of another peer at once, and gets twice as long each time. Before, it could go back to the
  same peer and be aborted every 0.4 s for ever.

Patience has a price, in the shape with one slow rack:

| when patience grows | other racks' wait |
| --- | --: |
| after any abort, until anything lands (before) | 1.06, 1.07 |
| after any abort, until an import lands promptly (2f31b58) | 1.13, 1.18 |
| only if the chunk was no quicker elsewhere (e647bf3), which can abort for ever | 1.07, 1.07 |
| **that, and for each abort of the same chunk** (9d203ab) | 1.10, 1.17 |

Going around a crawling exit before the ring runs short (3812eab, removed in 631d13c) did not win it back: 1.09 against 1.09.

## Still weak

- Half-speed nodes in racks of two or three, or two of them side by side: 1.3 to 1.4 simulated, 1.13 in one real run.
- A node that receives well but sends slowly frees no upload, so its successor gets only a third of its shortfall.
- An uplink at 5% costs other racks more than it did before aborts grew patient (below).

A node that paces everyone, with nobody to go around it to, has [a page of its own](slow-holders.md). So do [the bugs behind
many of these jams](crawling-nodes.md), whose cure took the slow rack back to 1.06.
