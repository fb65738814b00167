# When one slow node sets everyone's pace

> History: [slow-links.md](slow-links.md) replaces the boycott and its 15% threshold, and the files named here are gone.

[A bypass](bypass.md) needs someone else to ask, and a verdict needs a fast node to compare with. Neither exists when the
slow node is the only holder of a version, or the only other loader, or the planner. We knew from one seed of
[the independent check](independent-check.md), in which a healthy node waited two minutes for a one-second load. A
stretch written to set that up then failed in 70 of 100 cases, and new shapes in the simulator took 17 to 20 times their floor.

The cure is to read storage again. The difficulty is promise 5, which forbids that unless something has failed, and a
slow sender looks just like a slow receiver, a narrow uplink, a disk, or a link shared with another version.

## What counts as evidence

| idea | why not, or how far |
| --- | --- |
| Try storage and see | Not built. The trial itself reads a chunk twice in a healthy fleet |
| Time one chunk on a ring link | Not alone: a token bucket passes one chunk in a flash. Kept as an upper bound, for loaders with no history |
| Fetch filler from a third node | Not built. It needs a new kind of stream, costs every healthy load, and skips the page faults that may be the real limit |
| Keep the planner's yardstick at its peak | Not built. It blames the healthy node that waits behind the slow one, which the old verdict already did at times |
| **Compare each agent with its own record** | Kept. A record is a mean over a whole load, which no bunch of chunks can flatter |

So each agent reports what its link moves for *all* versions. When every loader has been under 15% of what it is known to
manage for a second, with a backlog on some link, the planner casts out the likelier end of that link
(`plan/boycott.rs`). If the others are not half as fast again within three seconds, it is let back in and left alone for
ever longer. A wrong guess between two loaders thus costs three seconds.

Simulated, as multiples of the floor: the mean and the worst of eight seeds, from `cargo run --release --example shapes`.

| | before (2ebf59a) | after (631d13c) |
| --- | --: | --: |
| the only holder drops to 5% | 17.4, 17.4 | 1.16, 1.17 |
| it is at 5% from the start | 20.3, 20.3 | 1.13, 1.14 |
| the same two, in another rack | 18.1 and 20.5 | 1.16 and 1.13 |
| the holders' uplink drops to 5% | 8.6, 8.7 | 1.18, 1.32 |
| one of four holders drops to 5% | 2.19, 2.27 | 1.22, 1.30 |
| the only holder drops to half | 1.89, 1.89 | 1.89, 1.89 |

The fifth row needs no storage: a standby may now replace a slow holder wholly, where it could take only a third.

With real agents on kernel-shaped links (two racks of eight, floor 16 s, three runs at 9d203ab), the only holder dropping to 5%
gave 19.5, 19.5 and 19.3 s; one in another rack, slow from the start, 17.9, 17.7 and 17.6 s; and the holders' uplink 18.9,
18.8 and 19.1 s. At 6fc1b0e the first had not finished after 150 s, in one run.

## What went wrong on the way

- **We first named only the sender** (b8c2baf). Between two loaders each waits on the other, and the healthy one was cast
  out. The suspect is now whichever end has loaded more slowly (57a7de9).
- **A boycott made a planner spin for ever**, granting an outcast the chunks that it held and taking them back. A corrupt
  planner could already do the same. Nobody is granted what it holds (57a7de9).
- **It broke promise 5 in healthy fleets**, which 100,000 seeds had not shown and a review did, in three ways. An uplink a
  tenth as wide as a link looked like a failure, because the record had been set inside the rack. So did a holder's disk,
  and a holder with a narrow link. Now a holder must be far below its *own* record, a domain has a record of its own
  for its uplink, and a disk or a send cap excuses any speed (d721d8f).
- **Large chunks hide traffic.** Nothing lands for seconds while the link is full. Bytes in flight now count, and an
  agent that is moving another version's much larger chunks admits that it cannot tell (3842952, 4a0b732).
- **The simulator passed what real links failed.** Its small messages skip queues. On a real 1 Mbit/s link they wait a
  second, so the slow node seemed silent now and then, and each time our suspicion began again. Only the trickle has to
  be unbroken now. And when the slow node was the planner, its cure came too late: a planner at a trickle now pings its
  peers, and stands aside if none answers in 350 ms (`talk/echo.rs`). The manifest waited 5 s on the slow node, too.
- **A record died with its planner.** When the slow holder was its rack's planner and stood aside, its successor knew nothing
  of the uplink, and the holder was waited for. Members now report the records that they hold (7f07a4a).

| real, 6 MB beside a node at 1 Mbit/s | healthy loads over 10 s |
| --- | --: |
| before | 70 of 100 |
| boycott alone (57a7de9) | 18 of 120 |
| and standing aside (08a2852) | 7 of 120 |
| and the manifest sent elsewhere (2f31b58) | 1 of 120 |

## The last one in a hundred

[The independent check](independent-check.md) of 733dfd6 found 5 of 480 healthy loads over 10 s. We ran its worst cases over and over with every
planner's gauges printed, on real processes, and found five causes.

| cause | cure |
| --- | --- |
| An agent that had once moved a larger chunk said "I cannot tell" until it fell idle, and so blocked every boycott | A chunk is forgotten once anything but a trickle would have carried it (6d1eee2) |
| A choked planner, having stood aside, answered its successor's roll call and never joined. Storage waited 5 s | It hangs up instead, and says that it is choked; planners take its word (6d1eee2) |
| That it was choked was known to one version only, so it was elected for the next, and lent | One logbook for the agent (9ebc9df) |
| Our cure for that kept recovered nodes aside for 20 s, and made things worse | More than a trickle clears it (0d8e9a9) |
| The only loader had no record to fall short of | A holder whose words alone come late is the slow end (0d8e9a9) |

| 480 loads in the hardest cases | over 10 s | worst |
| --- | --: | --: |
| 9ebc9df, beside other work | 8 | 20.8 s |
| 9ebc9df | 4 | 12.2 s |
| 0d8e9a9 | 1 | 10.8 s |

Taking a node's word made an old bug matter: pings on connections that were then closed passed for a jam. One seed in 200,000 read a chunk twice for it (108a7df).

## A late lender: three wrong timeouts

A read was taken back from a lender after 10 s, which is longer than the check allows a load. We tried 7 s, and a seed read a chunk twice with
nothing failed; then multiples of our own read time, and other seeds starved. The timeout itself was the mistake. It cannot tell a failed lender from one
busy with its own huge chunks, and had been breaking promise 5 all along in fleets that the seeds do not draw. Now a lender that is 4 s late is sent 16 kB,
and given up only if it does not answer in 1.3 s (`member/probe.rs`, d3321e3). "Late" was also at least twenty of our own reads, until a seed waited 37 s
for its probe; it is now five (27aa609). A bare knock was not enough: a link at 4 kB/s passed it.

| simulated healthy fleets of 600 that read a chunk twice | mixed chunk sizes | slow storage | narrow uplinks | all at once |
| --- | --: | --: | --: | --: |
| 10 s (b292663) | 9 | 22 | 8 | 14 |
| 6.5 s, or 48 of our own reads (108a7df) | 15 | 7 | 2 | 14 |
| never giving up | 2 | 0 | 0 | 1 |
| **the probe** | 2 | 0 | 0 | 2 |

## Still weak

- A holder between 15% and 100% of its speed sets the pace. Storage could make up the rest, but we cannot show that
  anything has failed.
- Records live in memory. A holder that has just restarted, and is slow from then on, is waited for. So is a rack none of whose agents has planned a load through its uplink.
- A healthy node with a tenth of its fellow loaders' link is treated as failed, and a few chunks may be read twice
  (20 of 600 such simulated fleets, at 108a7df).
- **Promise 5 is still broken, rarely, when versions with very different chunks share links:** in 6 of 1,500 simulated fleets that mix
  chunks of 16 kB to 16 MB, and 8 of 1,500 with every hardship at once (27aa609). In the three that we traced, a chunk waited over 750 ms behind another
  version's, which takes the link 1.3 s, and the node took itself for choked. The simulator queues whole chunks where TCP would share, so it may overstate this.
  Counting what the node sends, and not comparing it with a finished upstream, left 5 and 6, and was not kept.
- The 26 fleets in which a load goes a minute without a chunk all have 16 MB chunks on uplinks that need 13 to 26 s for one. Given longer, none stalls.
- If a slow loader recovers during the three seconds in which its healthy holder is on trial, the holder stays out. We infer
  this from one simulated run, in which a rack imported 1.8 copies.
