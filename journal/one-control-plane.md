# One control plane for all versions

**State.** The index, which ends the collapse, and the sharing of storage are in the product. Elections and lines still belong to each version, but the lines share [trunks](trunks.md).

## The problem

Each version summons every agent, and has its own elections, roll calls, heartbeats and share of storage. So the cost is versions times
racks, on one thread. Once that thread is a second late, followers go to the next candidate, who summons everyone again for every version.
On real processes, 64 racks restarted in 27 s alone, and in 114 and 118 s beside 128 adapters of one chunk, with up to 2.3 copies read.
Of twenty models, the one that eleven servers wanted had one reader, and ended last.

## The design

Two things are mixed today. *Who is there, who plans and who has what* is a fact about agents. *Who reads and feeds which chunk* is about a
version. The first moves to one state machine for each agent, the `Index`. The second stays in the version's `Node`, with the account that keeps promise 5.

| part | what it does | state |
| --- | --- | --- |
| Shares | Deals `--storage-readers` and `--max-storage-rate` among versions. | in the product |
| Lists | One line from a planner to each member or seat, on which that lists its versions. | in the product |
| Rolls | Tells a version's planner whom to summon, and whom only to wait for. | in the product |
| Recruits | Summons a few idle nodes, when a load needs lenders. | in the product |
| Samples, standing | Every version goes by the delays on the index's lines, and stands aside after a pause of the agent. | in the product |
| One election | The index chooses the planners, and tells its nodes. | designed |
| One line | Versions' conversations travel on the index's lines. | designed |
| Turns | Versions beyond the budget wait for a reader. | designed |

**Shares.** A fleet planner gives a `Demand` for each version: how many nodes wait, and how many could read. Each version has one reader. The rest go one
by one to the greatest *waiting² / readers*, as far as they can be used. Half of a cap on the rate is shared equally, since a small share has starved loads before (P7c).

**Lists.** A member lists the first 8 bytes of each version that it holds, is at work on, or has read from storage. A seat lists its domain's, and says how
far that is `Gathering`, `Partial` or `Whole`. Changes are pushed. A list too long to keep means "every version", which is always safe. A contact is
`Down`, `Calling` or `Listed`, and its list ends with its line. Lines open with the first version and close 15 s after the last. etcd still holds nothing about versions.

**Rolls, and why promise 5 holds.** A planner summons only those who list its version. One who has not answered is waited for, with the same proofs of failure as
before, but is called once for all versions. So a late agent causes no calls, and a new planner costs one call to each rack, not one for each version.
A member is excused only by an answer to a question sent *after* the roll call began. Of two planners in a domain, the later then always hears of the earlier, and
must have it join before granting. When a former planner joins, everyone is asked again, since it may have granted meanwhile. One question serves all versions that
wait. A seat need only be prompt, since to miss a domain costs a copy and breaks nothing.

**Recruits.** A domain that is reading storage summons up to 16 idle mates: at once if over 64 chunks are left, and otherwise after 250 ms.
While reads fail, the number doubles every half second, in other domains too. Before a load is given up, everyone is summoned, as today.

**One election** (not built). Move `Election` into the index, and let the line that lists be the knock. `Listing` carries the standing and the deputy.
A node is told its planner at each level, and only joins. A summons then means "join your planner", and `Knock`, `is_senior`, strangers and `is_hidden` go.
The hard part is secession, which is about one version: keep it as "this version plans alone", and let an agent with such a version stand aside.

**One line** (not built). Give each frame on the index's line a conversation's number, with frames to open and close one. `Liveness` then exists once for each peer, and
`Meter::pool_heard`, the samples and a node's heartbeats go. Keep probes and ballast on their own connections, since a new call is what makes a kernel speak.
Cut long reports into pieces, or one version's 4 MiB of chunk sets will look like silence to the rest. These two steps are where `chain` shrinks.

**Turns** (not built). A share may be no reader. The scheduler then passes readers on at least every 10 s, longest waiting first, and a waiting load is told so, which counts as hope
for its backstop. A version begins with no share, and first chunks are paid from one bucket in the scheduler. That is P7d and P7e. Fleets that cannot reach each other (P7c, P7f) cannot share a cap without starving.

**Parts of a version.** The index knows only versions, so parts need nothing of it. They are built: see [slices](slices.md).

## What each step gains

The simulator now charges 300 µs for each end of a call, 30 µs for a message, and 30 µs for a tick plus 8 for each line. Those are set to fit one measurement,
0.65 CPU-s for a load among 150 racks. It charges only if asked, so older seeds play as they did. These are **simulated**, one seed each:
`restart --nodes 64 --rack-size 1 --scale 10000 --model-mb 32 --files 30 --chunk-kib 32 --cores 1 --adapters N`. The floor is 25.6 s.

| | adapters | slowest, s | median, s | calls | elections | busiest, CPU-s |
| --- | --: | --: | --: | --: | --: | --: |
| without the index | 0 | 27.3 | 26.8 | 1,018 | 128 | 0.80 |
| | 32 | 30.9 | 29.4 | 10,985 | 5,983 | 4.73 |
| | 128 | stopped at 16.6 s, for flooding | | | | |
| lists, rolls and recruits | 0 | 27.5 | 26.9 | 1,013 | 128 | **1.27** |
| | 128 | 28.8 | 1.43 | 4,403 | 2,092 | 2.98 |
| and a candidate that was only knocked on does not list the version* | 128 | 28.4 | 0.73 | 1,864 | 636 | 1.78 |
| the same, with adapters at 3 s and the planner then frozen for 2 s | 128 | 28.8 | 2.70 | 2,948 | 1,132 | 1.96 |

\* That build also had samples, standing and shares. A lone version costs its planner more with the index, until there is one line.

On real processes under an outside check, on a machine with a load of 30 to 100 on 32 cores. These are single runs, not alternated, and 0.2.0's are from earlier notes.

| | slowest, s | median, s | copies |
| --- | --: | --: | --: |
| twenty models, 0.2.0 | 60, 58 | 50, 53 | 1.00 |
| shares alone, in the clear | 54.7 | 31.4 | 1.00 |
| shares and an early index, encrypted | 55.5 | 34.7 | 1.00 |
| the index, encrypted, before the bucket's reads | 55.7 | 30.8 | 1.00 |
| the same with them (the goal is a median of 32) | 54.9, 54.7, 54.8, 56.6 | 32.1, 31.2, 30.0, 30.8 | 1.00 |
| and no head deeper than a second of reads (not kept) | 55.1, 55.9, 55.6 | 31.9, 32.7, 30.9 | 1.00 |
| 64 racks and 128 adapters, 0.2.0 (27 alone) | 114, 118 | 46 for adapters | 1.7, 2.3 |
| an early index, encrypted (33.8 and 35.5 alone) | 36.4, 37.0 | 1.4, 1.6 | 1.00 |
| the index, encrypted, before the bucket's reads (27.7 alone) | 28.6 | 0.9 | 1.00 |
| the same with them, before the last mends to lending (27.8 alone) | 28.3 | 2.2 | 1.01 |

Encryption cost the early build a quarter on these links: alone and in the clear it took 27.4 s, and 0.2.0 took 27.1.
With shares alone, in the clear, that check's scenarios of four racks, stragglers and partitions kept their limits.

## On a machine of its own

The same outside check ran aaab87ab, encrypted and without LTO, on 32 virtual cores of a Zen 3 that ran nothing else. That build is from before the mend of promise 6, below, and before reads of storage had a budget of descriptors.
**The runs were not alternated with 0.2.0.** Each figure is another seed, from 1 up, and there was time for three only with the adapters. Every load got the right bytes. Misses are in bold.

| | slowest, s | limit | median, s | limit | copies | limit |
| --- | --- | --: | --- | --: | --- | --: |
| 64 racks, the model alone | 27.6, 27.7, 27.7 | 30 | 26.9, 27.0, 27.0 | | 1.004, 1.001, 1.000 | 1.05 |
| and 128 adapters | 28.6, 28.2, 28.1 | 30 | 0.9, 1.9, 1.6 | 3 | 1.004, 1.002, 1.012 | 1.05 |
| twenty models | 55.5, 55.4 | 57.5 | 30.8, 30.5 | 32 | 1.005, 1.000 | 1.05 |
| a rack cannot reach the planner's | 27.5, 27.7 | 29.3 | 27.3, 27.4 | | 1.008, 1.008 | 1.1 |
| one spine link of eight is dead | 28.3, 28.1 | 29.3 | | | 1.020, 1.015 | 1.1 |
| the senior rack's uplink loses 30% for 30 s: the other racks | **33.6, 33.6** | 29.3 | 33.5, 31.2 | | 1.035, 1.070 | 1.1 |
| every agent is stopped for two sevenths of the time | **62.2, 75.5** | 50.5 | | | **1.106, 1.403** | 1.1 |
| 400 cold agents in 25 racks | **62.5** | 58 | 58.0 | | 1.005 | 1.05 |

The lossy rack itself took 49.2 and 48.4 s. None of the misses was traced.

The 400 agents did not repeat [the run of 101 s and two copies](packs.md): no rack read a chunk twice, and no agent warned of a peer or of storage. But they missed too.
The machine waited 125 CPU-s for its host during the first seed's runs, which included that one, and 8 during the second's, which did not. So the host may be to blame, but one run with no old build beside it cannot show that.

## What the index made worse

Any new message reorders a run, and many of the simulator's tests passed or failed by the luck of one order. Those now [play many](orders.md). Three cases were truly worse.

**Fast nodes beside swamped mates** waited 11.5 s on average over 288 runs, against 8.8. We had blamed the index's pings. In fact slow nodes used to waste their first moments on
lenders that refused them, and now began a read. The rack then needs that chunk from the other, but the seats of both stood aside, and their deputies planned apart ([R12](bugs/R12-juniors-plan-apart.md)).

| tried | mean, s |
| --- | --: |
| a swamped head drops its fetches from peers | 11.3 |
| a swamped node stays aside for 20 s | 13.3 |
| **that, and it names its deputy** | 7.3 |
| that, and any jammed seat names its deputy | 7.3 |

**A bad source behind a slow uplink** (`crowded` 191762) took over a minute to fail in 81 of 96 orders, against 50. The bucket's reads alone gave 66. A second version of large chunks was admitted earlier, and its reads shared the uplink.

| tried | orders of 96 |
| --- | --: |
| recruit only after a first good chunk | 90 |
| take back lenders' other reads once a chunk is doubted | 82 |
| borrow only the chunk that is being checked | 72 |
| that, take the others back, and blame storage for one bad read during a check | 66 |
| **a version of up to 64 chunks borrows only when idle, until a chunk has landed** | 51 |

The last applies only while our own storage is being tried or has refused a chunk, and until four lenders have failed. Without those conditions, silent lenders were tried one by one, for over a minute.
The second of them was added later, and raised the count in the first 32 orders from 17 to 20.

**A false fall** (`tenth` 5003300) broke promise 5 in 18 of 1,500 orders, against 9. A link at a tenth is tested while it sends flat out, so its requests wait in its own queue.
Three versions share that link, and its node also lent to them. Why the index made that commoner was not traced.

| tried | orders of 1,500 |
| --- | --: |
| summon every mate, as before | 14 |
| **a node that is fetching, and has nothing of this version, does not lend to it** | 2 |
| do not test a link that sends over a twentieth of both ends' peaks | 4 |

The last also takes a link at 6% from 5 rounds of 32 to none, and passed the simulator's tests and 14,000 seeds, but for the pinned order of `uneven` 3303. It changes a rule that proves a fall, and those are frozen.
So it is not in the product: see [sending-link.patch](sending-link.patch).

**A lone loader stayed at one node's rate,** and took 88 s among twenty models that ended by 56. It kept ten reads in flight, over a second's work, which barred borrowing. We infer that its window had been sized while storage was crowded.
A head may now always borrow one read for every four of its own. No test shows this, since the simulator's store answers in order.

**Promise 6 regressed on real links,** as a separate review found: 11 of 44 collapses held a mate up for over 10 s, against none. The index kept the worst round trip that a line had ever had, and each roll call allowed
a silent member eight times that. Its lines outlast loads, so one collapse spoilt the next, and the simulator's tests had only one each. The index now keeps the recent round trip, and a summons to a member measures its own.
`collapses::a_queue_that_has_gone_does_not_excuse_a_mates_later_silence` took 17 s without that. On real links, 88 trials of a debug build then all held.
A first form, in which only a former follower's summons measured its own, missed in 5 of 80 in racks of two.

## What lost, and wrong guesses

- **To ask everyone about each version, in batches.** It needs no lists, but is still versions times agents. Not built.
- **To summon, for each version, whoever is late with its list.** That is the storm again, just when the planner is busy. Not built. Only for far agents, and at most four
  versions, is it worth it: a list and then a summons take two handshakes, and `delayed` 413 read 1.9 needless copies in 30 of 30 orders. That made it 11, and pinging callers none.
- **To start with the election.** It is tangled with secession and with proofs, and gains nothing while every version still summons everyone.
- **That bystanders were only a cost.** Their lines told a node whether a queue was its own, and how far its peers usually are. Without them a load beside
  a collapsed link took 20 s for 9, or for 1.4. Hence the samples. A sample must not stand beside the node's own line to that peer, since a stale prompt answer vetoes a fresh late one.
- **That a session means involvement.** Followers of a late planner knock on the next candidates, who were then summoned to every version.
- **That a lender who joins late is like any other.** It displaced one that was still reading (7 readers on a budget of 4), was given a read before it had told its peak rate,
  and missed the word that its domain was lending, which failed a load (`views` 31000990).

The index came with mends for three older faults. A node that waited for admission was used as a lender, so slow storage was read
1.09 times in 7 of 10 sets of orders, and now in none. A lender that had taken 10 s for a chunk was given the last ones. And a caller with no name counted as a second late peer, so that a node beside a pausing
planner took itself for jammed. That count, which is a term of the rule by which a node sees its own link fall, also takes in the index's samples. To leave stopped peers out of it gained nothing, and could add a proof, so that was undone.

## What remains, in order

1. One election, and then one line. Today each new version waits 700 ms for a silent senior, and `chain` is 1,500 lines longer than it was.
2. Turns, and the cost of an admission (R16a). While storage is down for long, every version still recruits the whole fleet: let the index allow that to a few at a time.
3. Of 9,800 fresh seeds from 41,000,000, five failed, none on promise 5 and none traced: `uneven` 329, `delayed` 159 and 643, and `region` 132 and 478. All but 159 fail without the index too.
4. [Changes of planner](successions.md) and [disks](many-disks.md) have their own entries.

## Mates that are somewhat unwell, and late arrivals

These needed no mend. An outside check ran 0.2.0 once on four racks of four, with two loaders struck. The floor is 12.8 s, and the goal with faults 16.6.

| no fault | 10% loss | 30% loss | link at 60% | at 75% | unplugged for 0.8 s in every 2 |
| --: | --: | --: | --: | --: | --: |
| 13.4 | 15.5 | 15.0 | 13.9 | 14.7 | 14.9 |

In the simulator, 64 servers that arrive over 50 s waited at most 14.7 s on the same floor, in six orders. If their agents start with them, the first has nobody to lend it storage, and waits longer.
