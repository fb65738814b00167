# Patience: leaving a healthy fleet alone

**Decision.** Nobody is bypassed or judged until a link has cost the load more time than its *patience*: a quarter of a second,
plus a hundredth of the time that the load has left.

## The problem

At 0de7aac the median of 400 servers was serving after about 85 s, and the slowest after up to 95 s, or 106 s over many racks. A healthy
fleet logged hundreds of bypasses and verdicts in each run. With the defence switched off, the same fleets took 84 to 88 s.

The rules reacted to a *rate*, over about a tenth of a second. Any hiccup is a low rate. A bypass then took upload from a healthy
successor, which made that one look slow too.

## What we built

- **Count time lost, and not rates** (`health/shortfall.rs`). It is a CUSUM: the share of our upload that the successor leaves unused is
  added up, less a tolerance, and drains again. A dead stop is noticed after about one patience, half speed after three, and 90% never.
- **The sender decides.** Standbys get nothing until that sum passes its patience. Only the sender can tell a slow successor from a
  gap in its own supply. A standby is held to its lane, so dozens of importers cannot swamp one sender.
- **Verdicts wait too,** for the patience divided by the share that is missing. `OutlierDetector::grade` is three short functions and a table of
  transitions in its test. Hysteresis went, since the wait does its job.
- **A slow node fetches from the other end.** It and the node that goes around it used to fetch the same chunks, so its upload was wasted.
- **An early load stays in order.** It puts off its first files for others only when it is a tenth of the version behind after a setback of
  its own, or a fifth for any reason.

## Old against new

Real agents on kernel-shaped links. The figure is the slowest healthy node, in seconds, and each is one run. These were taken while the
rules were being settled; those of 400 nodes had a warm-up of 4 s, to which we add 35, and two of those over 150 racks had a losing option switched on. Old and new were not alternated.

| | 0de7aac | patient | goal |
| --- | --- | --- | --- |
| 400 nodes on one machine, whole racks, to serving | 86 to 95 | 84.6 | 86 |
| the same over 150 racks | 101 to 106 | 86.6, 86.8, 87.5 | 88 |
| the same with FP8 | 97 | 87.6 | 89 |
| the same with slow, frozen and killed nodes | 92 to 95 | 84.7 | 90 |
| bypasses and verdicts in a healthy fleet of 400 | hundreds | 1 to 11, and 0 or 1 | next to none |
| 96 nodes on 8 cores, whole racks, to serving | 89.0 | 86.0 | |
| the same with faults, five seeds | | 85.0 to 86.3 | |
| half of 48 nodes at half speed, for the fast ones | 15.7 | **16.2 to 17.9** | 15.6 |
| a third at quarter speed, behind plain queues | | **19.7 to 21.3** | 18.5 |
| loads that trickle into racks with thin uplinks | | **22.7 to 25.1** | 20 |
| a link that collapses, in small fleets | up to 15 | **3 to 12** | 6 |

At 22510b1, one more run each gave 84.3 s in whole racks, 85.9 over 150 racks, 84.8 with faults, and **105.5 with FP8**. During the last, the machine's
virtual cores waited 316 s for their host, against 7 to 54 s in the others. That may be the cause; we have not shown it.

`scripts/reproduce` then took **96, 99 and 111 s** for whole racks, 150 racks and faults at f820dc0, with medians of 93, 96 and 103 s. Its machine had no idle CPU, and was losing 38% of it
to its host when we looked, so we stopped there. Even so, the two healthy fleets logged only 5 and 3 verdicts. Ten minutes later the host took at most 2%, and the same binary took
**83.9, 85.1 and 84.7 s**, and 88.0 with FP8, with no verdict in any healthy fleet.

Smaller fleets ran once more at 35d458c, three at a time on a crowded host. Mixed links (16.4 s), plain queues (20.5), thin uplinks (23.4) and a collapse (9.9) missed as above.
Early loads missed narrowly under hiccups (23.75 s against 23.5) and for latecomers (21.9 against 21.5), and read 1.2 copies against 1.1 when agents crashed.

Patience is not free. Where nodes really are slow from the start, the fast ones now pay for it once: a mixed fleet is about a second worse.
Remembering verdicts from the last load would avoid that, and is not built.

## Options that lost

The commit "Try patient rules and proofs of failure, with their rivals behind switches" has them all, and "Remove the rules that lost,
and the switches that compared them" takes them out. Figures in floors are simulated.

| option | result |
| --- | --- |
| Make a slow node a leaf, and join the ring around it | No gain over letting it relay from the other end (1.26 floors to 1.05, or 1.56 to 1.07 with `--early`). |
| Never mesh | Half of the nodes at half speed took 1.74 floors. |
| Mesh once a tenth are slow, as before | Two faulty nodes in a rack set it off, and it loses early loads their order: 50.7 s against 40.5. A fifth costs one slow rack 1.31 floors against 1.10. |
| Smaller windows, so that queues stay short | Worse on real links: 55 to 61 s to the last early byte, against 47. |
| More slack before a node counts as behind | Worse across sites. |
| Heads of early loads stop reading when far ahead | No difference at 400 nodes (86.6 s against 87.5). |

## What each deleted rule had bought

Switching off any of these moved no simulated shape by more than 2%, and no real run that we could see.

- Slow rack-mates standing by for a rack's lone exit.
- Keeping nodes that have fallen behind from being exits.
- Larger grants while the planner is slow to answer.
- Hysteresis on verdicts, and on starting a bypass. The wait replaced both.

We kept the others because they were dear to lose. Without grading a loader that is in its mate's way, for one, a tenth-speed node costs 3.0 floors.

## Wrong guesses

- **"A rule that buys nothing in the simulator can go."** We deleted the rule that lets only one rank of standby in at a time. On real links, three
  of four bad nights then took 95 to 104 s. TCP gives three standbys a third each, so the nearest never shows that it could use it all, and each
  relays too little to free the next. The simulator does not fall into that. The rule is back, with a test.
- **"A holder's speed can be read at any time."** Once judged slow it was asked for nothing, so it stayed slow. It is now judged by when it last had work.
- **"Patience will make the core smaller."** It had 7,233 lines, up from 6,608, and has 7,362 after the second pass. [Proofs of failure](proof-of-failure.md) added more than this removed.

## A second pass

Real agents on kernel-shaped links, one fleet to an 8-core machine. "Before" is d622e39, or e0879fe where that had more runs. The figures are the lowest and highest
of two to nine runs, side by side on like machines; "after" spans the last few commits. Nothing here was run on 400 nodes.

| slowest healthy node, s | before | after | goal |
| --- | --- | --- | --- |
| 96 nodes in 37 racks, early, to the last file | 45.5 to 46.3 | 45.1 to 45.6 | |
| the same, until every engine has its small files | 1.9 to 2.7 | 1.4 to 1.6 | about 1 |
| 96 nodes in whole racks with faults, to the last file | 45.2 to 46.0 | 45.0 to 45.7 | |
| 96 nodes, of which 24 dip for a second or two | 41.3 to 43.7 | 41.6 to 43.6, and once **48.4** | |
| 48 nodes with hiccups, early | 22.1 to 23.7 | 22.1 to 22.3 | 23.5 |
| small files across sites 80 ms apart, with the manifest's own 0.8 s | 3.9 to 4.6 | **2.5 to 3.1** | about 2 |
| a quarter of 40 nodes at half speed | 15.7 to 16.8 | **16.0 to 17.3** | 15.6 |
| some at a quarter and a tenth | 16.8 to 17.2 | **16.0 to 17.0** | 15.6 |
| a third at quarter speed, behind plain queues | 20.3 to 21.4 | **19.2 to 20.8**, and on one seed **22.6 to 23.6** | 18.5 |
| loads that trickle into thin uplinks | 22.8 to 23.6 | **22.7 to 23.2** | 20 |

### Causes

- **Small files queued behind weights at every hop,** and no engine starts without them. That, and not the hiccups, made the early load with hiccups miss.
  They now come from any upstream, standbys too. Holding weights back until they had come was about as quick, but idles the links.
- **Patience was spent twice,** by the sender and then by the planner, who used the slow node's own, which is the longest. Both are mended, but a mixed fleet hardly
  gains. Slow nodes are found one after another, since a node behind a slow one is no yardstick for the next: in a rack of twelve that took until 3.6, 6.9 and 8.8 s.
  After that the fleet has no upload to spare, so nobody catches up. Remembering verdicts would not help a first load, and is still not built.
- **A rack that comes late stands in the ring between earlier ones.** With an uplink that is just enough, it can relay for them or fetch its own first files, and not both.
  Ten ways of ordering its chunks gave 1.37 to 1.47 floors (simulated). It would take a ring that leaves latecomers out.
- **Early loads read storage far ahead of the links,** so a head that crashes takes seconds' worth with it, and 1.08 to 1.19 copies are read. Reading at most 1 to 3 s ahead
  gave 1.01 to 1.10, but cost small racks up to a third in the simulator unless it applied only to full links. We left it out.
- **Two holders behind one crawling uplink looked like a loader's own limit,** so nobody turned to storage: 36 to 41 s against 17, on 2 of 12 simulated seeds. Far peers now count as one.

### What each rule had bought

"Put a switch on each rule of transfer, and on some new ones" has the switches, and "Take the switches out again" removes them.

| rule | without it | |
| --- | --- | --- |
| Receivers say when they want offers | Nothing that we could repeat. It may be behind the 48.4 above: with this alone off, one such run took 46.7. | gone |
| A receiver guesses its primary's speed, pays back slow exits, and stops at the first standby that delivers little | Nothing, once far peers count as one. | gone |
| Prefer chunks fresh from storage, or that one upstream alone has, and never import what a nearer one has | Nothing beyond noise. | gone |
| Everyone feeds a quarantined node; finished tails are the best exits; the yardstick is the peak only while someone starves | Nothing. | gone |
| A verdict counts as a setback | Nothing. | gone |
| **Trials** | Nothing in the simulator, on 16 nodes, or on a bad night of 96. But with the dips above, **45 to 58 s**. | back |
| A new successor starts afresh | With trials off, the node behind a frozen one lost 1 s. | back |
| Setbacks | Early latecomers took 20.4 s against 17.6. | back |
| Take from a standby only when short | Latecomers took 18.0 to 18.5 s. | back |
| Small windows in a mesh, and few streams for slow nodes | Up to 1.5 s behind plain queues. | kept |

Half-speed exits in a mesh, verdicts that forgive a flicker, meshing from a tenth, and half the patience each gained under half a second, which is noise here.

**We guessed wrongly again** that a rule which buys nothing in any scenario can go. No scenario had many healthy nodes slow down for a moment, and that is what trials are for.

### At 400 nodes

400 real agents on one quiet machine of 32 cores, scaled 10,000 times, with old and new alternated. Seconds until the last healthy server is serving, on three seeds.

| | 0de7aac | b61206e | verdicts, old and new | bypasses, old and new |
| --- | --- | --- | --- | --- |
| 25 whole racks | **98.7**, 84.6, **91.2** | 84.7, 84.4, 84.7 | 60 to 139; 0 to 1 | 329 to 674; 1 to 13 |
| over 150 racks | **110.1, 106.1, 103.1** | 84.9, 84.6, 86.3 | 126 to 459; 0 to 6 | 601 to 1,628; 9 to 14 |
| with faults | not run | 86.0, 84.5, 84.7 | | |
| FP8 | not run | 88.0, 89.0, **90.1** | 0 | 5 to 10 |

The FP8 miss was the whole fleet's: its median rose with it, as did the CPU spent on each byte, and nobody was judged slow. We do not know whether the host caused that.
