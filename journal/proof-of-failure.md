# A domain reads a chunk again only on proof

**Decision.** Suspicion may move a read to *another* domain. The same domain reads again only after a failure as promise 5 defines it.

## The problem

Two seconds of silence, or a low rate behind a queue, let a planner give a node's reads to its rack-mates. Both are guesses. With 400 to 700 ms of
jittery delay, 3 of 39 calm loads on real machines read chunks twice. The black-box checker, with all nodes far apart, saw repeats in 17 of 18 cases.

## What counts as proof

| failure | evidence | where |
| --- | --- | --- |
| A process has died | Its kernel refuses the connection. | `relay/src/peers/call.rs` |
| A process is stopped | Its kernel accepts the connection, and a second later the agent has not answered. | the same |
| A node has vanished | 5 s of silence, beyond the measured round trips. | `chain/src/plan/roster/roll_call.rs` |
| A link has fallen | It carries a sliver of its record with work waiting, or its own queue delays messages by more than any distance could. | `chain/src/health/` |

Until then a late node is only a *suspect*. Its grants are *forgone*: the fleet's planner offers them to domains that have never read them and lend
to nobody. So a fleet of several domains waits about a second for a vanished node, and only a lone domain waits out the five.

A roll call has two ends. It is *over* when planning may begin, which is a guess. It is *complete* when every member has joined or failed, and only then are
reads granted. That is what keeps two planners in one domain from both reading.

## Options

| option | result |
| --- | --- |
| Wait 5 s for everything | Keeps the promise, but each frozen node would stop a pipelined fleet for 5 s. Not built. |
| Another domain reads on suspicion, with no word from the kernel | Simulated: breaches fell from 221 to 4 of 2,000 seeds. A stopped process still cost its rack 5 s. |
| That, with the kernel's word | Chosen. A frozen agent is written off after 1.2 to 2 s on real links, and a killed one after 1 s. |

## What failed on the way

- Waiting long for a node that answers the roll call but does not join kept idle agents from ever going idle. The long wait now applies only to one that
  answers promptly, and so is following someone else.
- That wait then starved the mate of a planner that froze every few seconds: 68 s for a load of 20. Exempting seniors from the wait was the wrong cure,
  since a stall makes a senior look the same. Only the kernel's word excuses it now.
- A node that vanished from its own planner's view because its own link was jammed took everyone else for dead. Its silence clock now stands still while it is jammed.
  Two mates that were both jammed then stayed apart for good (`uneven` seed 24), so a node that stood aside in vain comes back once its link is idle.
- A node took its own link for jammed when most of its peers were late. In a site that was cut off, that was true of everyone, so all declined to plan and the
  site read 3.6 copies. One prompt peer now clears a node.
- Pinging a late peer more often crowded out the heartbeats by which a neighbouring domain was known to be alive, and healthy domains were quarantined.

## A second pass: false proofs

About 1 in 1,000 calm seeds of `uneven` and `delayed` still read a chunk twice, and the checker's `delays` failed. Breaches were too rare to steer by, so we counted *false proofs*:
runs with no failure in which anyone was written off or found to have all but stopped. All figures are simulated, unless they name the checker or real links.

| calm runs with a false proof | e0879fe | with the three cures below |
| --- | --- | --- |
| written off, of 2,000 `delayed` | 448 | 1 |
| written off, of 1,354 `uneven` | 17 | 0 |
| all but stopped, of 1,354 `uneven` | 13 | 2 |

Three principles were wrong.

1. **We hung up on a guess, and then took the next call's handshake for silence.** On a far or queued link an open line is late by one trip, and a new one by four.
   So [an election never ends](planners.md#an-election-never-ends), and the line to a late planner stays open.
2. **A low rate and a short round trip do not show that a link is full.** A link at a tenth, used at half its rate, looks like one at a twentieth.
   Now the link is filled first, and what comes is counted (`transfer/drain.rs`). That is skipped only where a queue has shown it to be full already.
   An upstream that others are using up, or a node that is short of CPU, proves nothing.
3. **What a lender might read was known only to the fleet's planner.** Now a domain must say that it knows before its lenders are used, and a node that wants the version refuses
   to lend (`plan/grants/lending.rs`).

Fresh seeds then found races, each of which had a small cure.

- A grant crossed a follower's leaving and joining again on one line. Leaving is now echoed.
- A chunk that had been trapped on a slow node, and was no longer, was never reported as held again.
- A domain that joined after a census, or a member that registered after the roll call, held a chunk that was taken for dropped.
- An idle domain far away planned for itself, dismissed itself 2 s later, and so never joined.

### What lost

| option | result |
| --- | --- |
| A jammed head reads one chunk at a time | Its queue is then too short to prove anything. The checker's `crawl` missed 9 of 80 times, by up to 22 s, against 5 of 80 and 15 s. |
| Size the fill by the last fetch's time | A head that collapses cost 9.4 s against 4.8, and the seed that it was meant for still failed. |
| No fall is proven unless both ends trickle | 7 to 12 s for that head, in a rack of two. |
| A node is aside whenever all its peers are late, unless it plans | Needless once only peers that were near count as late. |
| A member that may ever have lent makes its domain unsure | In a mass start that is every member, so no domain could relieve another: 6 to 15 s on real links. |
| Wait 20 s longer for one that has stood aside | A collapsed planner cost its mate 13 to 21 s on real links. |
| A window of one and a half round trips on far links | 52 s against 55 for the mean `delayed` load. Windows are not what is slow there. |

Only the wait for one that has stood aside is in history, from "Close the holes in promises 4 and 5…" until "Let a collapsed link hold up fewer chunks…". The others were never committed.

### Wrong guesses

- **"Lenders must keep a copy."** We had blamed that for the wait beside a crawler. The cause was that the first loader of a mass start borrowed from every domain.
- **"This will delete code."** Shunning and the patches for standing aside went, but lending and the fill added more.
- **"A list of mended seeds is a good test."** Any change of timing replays a seed as another story. `uneven` 3303 was mended twice, and then failed in a third way.

## 24 machines far apart

Ten fleets of 24 separate machines ran four calm loads each at b61206e. Every machine's packets were held for 400 to 700 ms, from outside it.
All 40 loads finished with the right bytes, and **by storage's own log no rack read a chunk twice**. Before, 3 of 39 did.

They were slow: 75 to 134 s, against a floor of 8. Storage served up to 1.11 copies. Each load logged 29 to 214 verdicts and up to 34 bypasses, all false,
so patience does not yet reach links like these.

## A million seeds

At b61206e we played 143,000 fresh seeds of each family, from 1,000,000 on. **147 of those 1,001,000 failed,** where the goal was none. About 1 in 3,000 did before.

| rule broken | roomy | crowded | wide | uneven | sited | views | delayed |
| --- | --: | --: | --: | --: | --: | --: | --: |
| promise 4: a minute without a chunk | 4 | 13 | 3 | 50 | 1 | 1 | 9 |
| promise 5 | 1 | | | 21 | 1 | | 5 |
| crossing once | | | | 11 | 4 | | 3 |
| keeping quiet | | | 8 | | | | |
| no stampede | | | | 3 | 1 | | 2 |
| going idle | 1 | | | 2 | | | |
| loading from peers | | | | | | 3 | |

In 13 of the 21 `uneven` breaches of promise 5, some node had gone unheard for 5 s behind a queue. No fault had been injected, so the simulator counts them.

We replayed a few, and mended none. One lead: `transfer/drain.rs` skips the fill for a holder whose round trip was long, and jitter alone can make it so.

## What is left

[The sweeps](fresh-seeds.md) have the seeds that still fail, and the times beside a link that collapses.
