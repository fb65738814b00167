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

## What is left

**A crawling loader still costs its neighbours 10 s and more in a small fleet.** In a trace of that, lenders in the healthy node's own rack had read chunks for the crawler and
kept no copy. So the rack could not read them again without proof. The crawler, meanwhile, had briefly planned for itself, and the fleet's planner took 8 s to write off that
second identity. If a lender kept each chunk until its borrower had passed it on, neither that wait nor the breach of `uneven` seed 1593 would arise. That is not built.

The simulator has a new family, `delayed`, with far hosts, jitter and stalls, and no faults. [Known limits](../docs/limits.md#open-bugs) lists the seeds that still fail.
We have not played a million seeds, nor repeated the run on 24 machines with added delay.
