# Slow links: the sender gives away what it can spare

## The problem

On equal links the slowest wait was 1.06 times the floor. On uneven ones it was 1.3 to 3.7 times, and racks read chunks
twice with nothing failed. 38 mechanisms decided what "slow" meant ([old-detectors.md](old-detectors.md)). Three causes
stood out.

- **The receiver guessed.** A hungry node took from its standbys, which took upload from their own successors, which went
  hungry in turn. Most of the mechanisms were there to damp that.
- **Slow was treated as failed.** A slow node's chunks were written off and read again, which is what broke promise 5.
- **A ring passes on only what its slowest member can.** Going around a tenth of its members works. Going around half
  of them leaves no ring.

## The design

| principle | where |
| --- | --- |
| The sender knows its own upload. It serves its successor first, and tells each standby what is left. | `transfer/spare.rs` |
| A receiver takes that only if its own chain is at fault. | `transfer/bypass.rs` |
| TCP shares equally, so a healthy node beside a standby looks half as fast. The sender shuts standbys out now and then to see. | `transfer/trial.rs` |
| A late fetch moves only to a source that is several times quicker. | `transfer/overdue.rs` |
| When more than a tenth of the loaders are slow, a domain is a mesh and not a ring. | `plan` |
| One jury grades nodes and domains alike. *Slow* loses duties. Only *failed*, under 1/14 of its own record, permits a second read. | `health/verdict.rs` |
| A slow holder's chunks may be read from storage by any domain that has never read them. | `Order::Relieve` |
| One meter measures the agent's link across all versions. Rates set every window, and round trips stretch every timeout. | `health/meter.rs`, `health/liveness.rs` |

The absolute times that rules share are in `timing.rs`, each with its reason.

## The rivals

Figures are the slowest healthy wait over its floor, **simulated** at 1/1000 unless they are in seconds, which are the
judge's on kernel-shaped links. All were removed in 3ee57b3.

| design | commit | what happened |
| --- | --- | --- |
| Spare upload alone: any node takes what any standby offers | e5ba220 | Healthy fleets melted: 1.33 scattered, and 30.8 s in `four-racks`. A noisy rate shows a little spare, taking it slows the successor, and that shows more. Hence the receiver's rule. |
| Spare measured against what the sender receives | not committed | A sender that is fed slowly has an idle link and claimed to have none. |
| Standbys unpaced, leaving the sharing to TCP | d16d9a5 | 1.59 in four racks. A bypass that had begun by chance never ended. |
| Standbys that yield by keeping a shorter queue | 9e27553 | 1.46 to 1.56. TCP shares by connection, whatever is queued behind it. |
| Newest chunks first for a node that is bypassed | not committed | No gain. |
| Slow nodes spread round the ring | 64f3fc4 | Fast nodes gained, but the slow ones waited 31 s. |
| The ring with trials, alone | 0ad9479 | 1.07 when healthy, but 1.6 to 1.75 in mixed fleets. |
| Always a mesh, with six upstreams and random chunks | be4f7b0 | 1.21 with half the nodes at half speed, but 1.055 to 1.18 on even links, and 2.07 behind deep plain queues. |
| A mesh with one budget for all bytes in flight | not committed | 2.1 to 5.5. Slow upstreams sit on the budget. |
| **The ring, and a mesh where many are slow** | 802deeb | Kept. |

Neither shape won everywhere, and the planner already knew how many loaders were slow. That is why there are two.

## Old against new

Seconds under the judge, with old (7e4c547) and new (f73a360) in turn on each of three 8-core machines, one seed to a machine.
The worst is in bold. 64 or more nodes are short of CPU there.

| scenario | limit | old | new |
| --- | --: | --- | --- |
| `mixed-fleet`, half at half speed | 14.3 | 20.6, **21.6**, 20.3 | **15.8**, 15.4, 15.8 |
| a quarter and a tenth | 14.3 | 20.6, 19.5, **26.5** | **16.0**, 15.8, 15.7 |
| a holder at half speed | 15 | 26.5, 26.9, **27.0** | 15.0, **15.1**, 14.8 |
| three models at once | 14.5 | 15.2, **16.4**, 15.6 | **15.1**, 14.7, 14.1 |
| `plain-queues`, clean | 17.9 | 18.8, **19.8**, 19.4 | 17.3, **17.5**, 17.4 |
| a third at quarter speed | 18.5 | 23.3, **39.8**, 23.0 | 19.6, 19.3, **19.7** |
| `sites`, together | 14.3 | 42.7, **53.3**, 51.3 | 15.4, 16.1, **17.1** |
| our `churn` | 12.5 | 19.6, **22.9**, 21.0 | **19.0**, 15.7, 15.8 |
| `four-racks`, together | 21.1 | **24.2**, 21.5, 21.8 | **21.6**, 20.7, 20.6 |

On 24 separate machines, capped from outside, equal links took 19.6, 19.3 and **19.7** s, in turn with a plain TCP ring's 17.2,
16.9 and 16.8 s. That is 1.15 times the ring, where we aimed for 1.10. With a third of them at quarter speed, the others took
20.9 s in one run, and no chunk was read twice.

## A link that collapses

The [checker](independent-check.md) drops one node to 1 Mbit/s beside one healthy loader, and allows 10 s. Here the new core is
worse than the old: 13 of 80 loads went over, the worst at 22.4 s. It began at half of them. Traces of the planners' gauges showed why.

- A jammed planner stood aside, looked quick for one chunk, and came back. Each return cost an election and every verdict.
  It now stays aside until its link carries a full rate.
- Idle lenders with no record never counted as trickling, and so excused their whole domain.
- A head asked for a second's worth at its own rate, which a slow planner had lowered. It now covers the planner's delay at full speed.
- Nobody waits on a head for what it is still reading, so it was never judged failed (simulated: 9–14 s, now 4.4–5.3 s).
- A healthy node that waited for its slow mate took the blame, and lost its lanes to it (simulated: 62 s, now about 5 s).

Giving up a slow loader's grant outright broke a promise in the simulator. Forgetting a ceiling that the link had fallen from
made a slow rack of holders worse (simulated: 1.5 floors to 5.9), and was dropped.

## Wrong guesses

- **That spare upload was the whole idea.** It says who may take, but not who should.
- **That our windows were why deep queues hurt.** It was BBR, the default on those machines: its probing starves the small
  messages beside it. Chunks now go by a loss-based controller where the kernel has one, which took `plain-queues` from 23 s
  to 17.7–18.4 s. Caps on windows and credit for imports bought nothing, and are gone.
- **That word of what a node lacks could wait for the next beat.** Arrivals went from 1.06 to 1.16.
- **That the fastest loader is always a yardstick.** Loaders that wait for a slow rack's chunks show no rate at all, so the
  verdict on that rack was lifted just when it mattered. The jury now remembers the peak while anyone is starved.

## What is left

- The core has fewer rules, but it is not a third of what it was. It has 53 named constants where it had 93, and we
  aimed for 35. With sites, early readers and per-node storage faults added, `crates/chain` has grown by a tenth.
- **Promise 5 still breaks where a queue makes a live node look dead or fallen:** in 4 of 4,500 uneven seeds (2226, 3139, 4333
  and 4481 at 17eccff), and on a real link with a competing flow and a 1 s queue.
- At f73a360, 11 of 80,000 seeds of the roomy, crowded, views and sited families failed. In crowded 181979 and 191762, a load of
  a bad source did not fail in time. We have not run a million.
- Of the [six planted bugs](simulator.md), four were caught by 300 roomy seeds (77, 11, 12 and 97 of them). Granting before the
  roll call is over was not, and nor was a fleet planner that ignores being deserted, which still ends by its timer.
- A fast node in a mixed fleet does not reach its own floor. Its domain is a ring until the verdicts are in, and that
  first second or two is never made up.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/guides/operating.md) leaves out.

**Why is a load slow?**

Lists start with the worst, and stop at twelve rows. `--domains` and `--nodes` narrow it, and list each node with
who feeds it, which shows the chains; a fleet of up to 32 nodes is always listed so. Bytes by source count from each agent's start,
and ON WIRE is what those from peers and storage took on the network: less, where [weights travelled coded](../docs/concepts/coding.md).

| you see | it means |
| --- | --- |
| `waiting for storage, which --max-storage-rate holds back` | that cap is the limit |
| `waiting for storage to answer` | one of its reads has been under way for over 3 s |
| `waiting for storage, which is failing` | its reads of storage fail and are being tried again; its log has the cause |
| `waiting for other nodes, because storage fails this one` | its own storage is [denied, empty or wrong](../docs/reference/stores.md#when-storage-fails), so it needs its peers |
| `waiting for its planner to name a source` | it has no upstream and no leave to read storage, as for a moment after a planner has changed |

`--storage-readers` (32) is how many nodes in the fleet read storage at once. While hundreds of loads are starting,
permits move between domains, and up to twice as many can overlap for one round of reads.
Versions that load together have one reader each, and the rest go to those that the most nodes are waiting for. Versions with few chunks left, such as adapters, count for at most a quarter of the readers.
Half of `--max-storage-rate` is shared equally among them, and half by their readers.
With `--cross-domain false`, the domains that are reading first divide that rate equally.

**What the chains make of a node**

A node that has fetched around its usual upstream for most of a second logs `bypassing an upstream`. The reason is `slow`,
`silent`, `unreachable`, `stalled` or `corrupt`, and `status` shows it after `bypassed:`.

A planner logs `judged a follower` when its verdict on a node changes, and `status` shows that after `judged:`.
With `scope` set to `fleet`, the verdict is on the whole domain for which that node plans. Verdicts lift by themselves.
A link is bypassed or judged slow only once it has cost the load a quarter of a second, plus a hundredth of the time left. So a healthy fleet logs next to none.
A node whose peers are over 180 ms away is not judged by its speed, which shows only the distance. It can still be [wrongly judged](../README.md#known-issues) `all but stopped`.

| verdict | what the planner saw | what follows |
| --- | --- | --- |
| `healthy` | An earlier verdict no longer holds. | |
| `at half speed` | It has work waiting, and loads at under 70% of the fastest loader's rate. | Faster nodes carry its share of the traffic between domains. |
| `slow` | It loads at under 35% of that rate, or it is a holder that sends under 70% of what the loaders could take, or it answers a second late. | It only relays what it can. A domain that has never read its chunks may read them from storage. |
| `all but stopped` | Its link has fallen to about a twentieth of what it once carried, and that keeps a loader waiting. | This is a failure: any domain may read its chunks again. |
| `unreachable or corrupt` | Two nodes get nothing good from it. | It is fed, and feeds nobody for 20 s. |
| `silent` | Its connection has closed, or its report is about half a second late. | It is left out of the plan. After a second, other domains take over its reads. |
| `written off` | Its kernel shows that its agent is dead or stopped, or it has been silent for 5 s. | This is a failure: its chunks are no longer counted on, and its own domain may read them again. |

Three warnings deserve a look:

- `this domain has read chunks from storage again` follows a failure, or sometimes the eviction of every copy.
  The line `this domain may read chunks from storage again` comes first, and its `proof` names the cause.
- `the planner's peers cannot be reached; going on without it` usually means a partial partition.
- `nothing has come for a long while; reading storage without a grant` means that every other way out has failed, or that a rack mate's link has collapsed.

**Metrics, health and logs**

| watch | because |
| --- | --- |
| `longest_wait_seconds` | It is the wait for the whole version, also after an early start. A value is kept for five minutes. |
| `loads_total` | Its `outcome` is `served`, `refused` or `withdrawn`. An early load that fails later counts as refused too, and so does a reader whose tag is not found. |
| `received_bytes_total` | Its `source` is `domain`, `fleet` or `storage`. A fleet should take about one copy from storage. |
| `wire_received_bytes_total`, `wire_sent_bytes_total` | If weights do not shrink, the agents are short of CPU, or the links are faster than they are. |

The node that judges counts [bypasses and verdicts](../docs/guides/troubleshooting.md#health-states), and a domain's planner counts its rereads of storage.
For steals, elections and secessions, `reason` is the planner's scope: `domain` or `fleet`. Steals with the reason `hedge` count [late reads that were offered to a second domain](../docs/reference/stores.md#when-storage-fails).
