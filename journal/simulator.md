# The simulator

`testing/sim` runs the shipped `chain::Node`s, one for each agent and version, and the cache's shipped ledger and queue,
on a virtual clock. Every figure here is simulated unless its column says "real".

    cargo run --release -p chainload-sim -- seeds 10000          # random fleets and faults
    cargo run --release -p chainload-sim -- replay 283 --trace   # one of them, message by message
    cargo run --release -p chainload-sim -- replay 283 --family crowded
    cargo run --release -p chainload-sim -- restart --nodes 400 --chunk-kib 8192

## What is modelled, and what is not

Node links, uplinks and storage (in all and for each node) are first-come queues, and a stream keeps a few chunks
queued. That costs one event for each chunk and hop; a fluid model would have to share rates out again on every one.
There is latency, hashing time and 1.2% of headers. Control messages are ordered, counted, held up by partitions with
TCP's backoff, and reset by the dead. The registry has leases, seniority, seats, the council and late views. Agents take no CPU time,
except that a fault can pause them by turns.

A seed draws three scenarios. The **roomy** one has up to 40 hosts with room for everything, three models, holders,
cancels, evictions and up to six faults, aimed at planners, heads and the last chunks as often as at random. It costs
about 20 ms.

The **wide** one is the same with 22 to 32 small racks, so that most seats are not on the council.

The **crowded** one has up to 12 hosts whose accelerator and RAM hold one or two of three to five models, the same
faults, and more crashes. Readers ask for either tier, refuse to wait, dawdle before taking their lock, hold it, exit or
are killed, and some relieve each other so that their leases always overlap. There are prefetches, pins and `evict`.
It costs about 16 ms. Accounting, admission, the eviction policy, demotion, promotion and what a restarted agent keeps
are decided by the shipped code (`chainload_cache::books`), which reaches the machine through one trait. The simulator
supplies the other side: folders and locks that outlive the agent, and unlinking that takes time. Not in the loop are
the real `flock` and files, the disk tier, chunks shared between versions, and caps lowered at a restart; the cache's
own tests and `chainload chaos` have real files.

The **views** one has hosts that see storage or the time differently: see [storage-views](storage-views.md).

The **uneven** one (`--family uneven`) has the roomy one's loads, and in half of the seeds its faults, on a fleet as
people have them. It draws the scale, from the target's own 100 Gb/s and 4 MiB chunks down to a ten-thousandth; queues
of 2 ms to 1 s, in which small messages and requests wait or do not; nodes and uplinks at a half, a quarter or a tenth,
from the start or for a while; and models whose chunks differ in size by a factor of 32, from each other and within
one model. Promise 5 is checked until the first true failure, and a slower link is none unless it has carried
something and then falls to a twentieth. The core of 7e4c547 broke promise 5 on 8 of the first 1,000.

| checked | how |
| --- | --- |
| promises 1 and 2 | only what the state machines owe: never offer an unverified chunk, never fetch one that is held, coming or not in the version. A crowded reader's folder is whole and in the tier it asked for. Bytes are the cache's business |
| promise 3 | in crowded scenarios, from the folders and the readers, never from the ledger's figures. No folder goes while it is leased, being filled, being handed to a reader, or a pinned version's only copy. What is there, plus all that admitted loads may yet write, is within each cap. The first in the queue starts within 3 s of having room in one tier, `--no-wait` is answered as soon, and no load that plainly has room is refused |
| promise 4 | a host that reaches storage gets a chunk at least every 60 s and finishes while others stay broken; then all are mended, and must finish too. A queued load must finish although the leases in its way go on overlapping until it does |
| promise 5 | at every read, when nothing failed. CPU starvation is not a failure. A lender's read counts against its own rack |
| no stampede | at most one copy is read of chunks that a well host held (not judged behind cuts or corrupt senders). `tests/sim/thrift.rs` has tighter bounds |
| crossing once | with no faults or scripted evictions, no uplink takes in over 1.5 copies, besides what its whole rack has dropped. At size it is 1.00 to 1.02 |
| quiet, idle | nobody floods its peers, and every node is dropped after the last load |

## Seeds

The tests play seeds 0 to 999 of each family. Each fix deals every seed anew, so there have been many sweeps. These played all 100,000:

| commit | roomy seeds that failed | crowded | mostly |
| --- | --: | --: | --- |
| 4de9926 | 11 | | 60 s without a chunk, behind an uplink at 5% or while flapping |
| 5aca661 | 7 | | the same |
| 1d4b5e0 | | 43 | the same, and two endless loops, three hangs and one chunk read twice |
| e61cba5, on the corrected links below | | 8 | a jam of huge chunks, and two chunks read twice |
| 4a0b732 | 1 | 5 | the same jam |
| 631d13c | 0 | 2 | the same |
| 9d203ab | 0 | 0 | |
| 7f07a4a | 0 | 2 | half the fleet corrupt behind a jam; the last chunks stuck on a jammed lender |
| 740b4af | 0 | 0 | |
| 025b15d | 1 | 2 | dead peers taken for a jam; flapping planners that were never shunned; the jammed lender |
| 733dfd6 | 0 | 0 | |
| 5d3d88c | 0 | 3 | the jammed lender; two refusals just after a kill, which the check now judges by the poll before |
| 6cde65c | 1 | 1 | a thawed node answering three minutes of knocks at once; a ping on a closed connection |
| d3321e3 | **1** | 0 | roomy 33539, the thawed node again: its answers break the rule against floods, though no promise. 10,000 wide seeds passed |
| 7d798b3 | 1 | 0 | a chunk granted to a second domain while the first could still read it, after its holder's eviction (168b820). 33539 was [the model's fault](independent-check.md#three-changed-checks-reviewed-by-someone-else) |
| f26884d | 0 | 1 | the jammed lender, probed too late |
| 27aa609 | 0 | 0 | 10,000 wide seeds passed too |

Other seeds would probably fail at about one in 100,000. A rack that shares an uplink on which one chunk takes 15 s cannot
always give every load a chunk each minute. We were tempted to scale the limit with the chunk, and did not;
[what changed instead](bypass.md#behind-a-jammed-uplink) was the system.

Three things in the simulator were changed after seeds failed on them, because it was they that were wrong. Queues held
tens of seconds of data, and a manifest waited behind it all, where a real buffer holds 512 KiB. A cache whose agent had
never run counted as a reachable holder. A host frozen while the source was bad was not allowed to hear that verdict
when it thawed. The 60 s limit has not moved.

Four more were wrong in ways that show once a chunk takes seconds on a link at 5%. No limit and no seed's draw changed
with them. Each has a test in `network.rs` or `tests/sim/model.rs`; the latter were seen to fail on the old model.

| what was wrong | seeds | now |
| --- | --- | --- |
| A chunk's arrival was fixed at its launch. It went on crawling after its link recovered, and went on at full speed after its link was slowed | crowded 20344 | It keeps a place in each queue, and its time follows the link's rate, both ways. A far-off one is looked at every 50 ms |
| Bytes that nobody would send held their links: all of a crashed or idle node's, storage reads, manifests, and an aborted stream's first chunk even if it had not begun. No refund moved up those already queued | crowded 16617, 17683, 32934 | A dropped chunk costs what was sent and, if it had begun, 512 KiB more. Those behind move up, and the byte counts match. Promise 5 and "no stampede" still count the whole read |
| A manifest from storage waited behind every queued chunk, though one from a peer did not | roomy 65689 | Both wait for a buffer's worth |
| "Failed though the source is good" counted its 15 s from the launch of the last bad read, and so rejected true verdicts while the source was still bad | crowded 14522, 23191, 66979 | It counts from when the bad read landed, and the very chunk named must have been read wrong. A first version counted from the mending; review showed that it let a stale verdict through (5ddf871) |

Fault-free runs hardly moved: 64 nodes
took 19.88, 19.91 and 19.97 s before and 19.90, 19.89 and 19.93 s after, for 4 to 8% more CPU. Still simplified: a control
message's arrival is fixed when it is sent, and chunks queued by a sender that then dies may still land.

Planted bugs, each tried on seeds 0 to 299 at about 4b8d7a1:

| bug | seeds that fail | rule |
| --- | --: | --- |
| grant before the roll call is over | 3 | promise 5 |
| a robbed head keeps what it returns | 45 | promise 5 (44), promise 4 |
| offer a chunk that failed its checksum | 17 | promise 1 |
| keep a dead head's grant | 12 | promise 4 |
| do not queue a failed fetch again | 46 | promise 4 |
| the fleet planner never dismisses | 300 | going idle |

Planted again at e61cba5, they failed 1, 40, 11, 11, 96 and 300 seeds. The first is barely caught by so few seeds, so
`tests/sim/thrift.rs` has a holder that answers late. It fails with the wait taken out of either planner.

Planted a third time at bf54612, where roomy seeds 0 to 299 all pass, they failed 0, 73, 10, 2, 89 and 300 of them, each by
its rule in the table (the second by promise 5 alone). The first now means that both planners grant before the roll call is
*complete*. It fails none of uneven seeds 0 to 99 either, but breaks promise 5 on 12 of [delayed](proof-of-failure.md) seeds 0 to 99,
which all pass without it. A dead head's grant is now barely caught.

Planted in the cache, each tried on crowded seeds 0 to 299 at 1d4b5e0:

| bug | seeds that fail | what was seen |
| --- | --: | --- |
| neither the plan nor the last check before removal looks at leases | 218 | a leased folder went |
| only the last check does not | 8 | the same |
| only the plan does not | 9 | nothing is lost, but a load neither starts nor is refused |
| a restarted agent drops what is leased or unfinished | 50 | a leased (44) or pinned (6) folder went |
| a finished load no longer holds its version for the reader to lock | 172 | it went during the handover |
| pins are ignored | 63 | a pinned folder went |
| space counts as free while it is being unlinked | 169 | over a cap |
| a partial replica is resumed without room | 14 | over a cap |
| a resumed replica is not charged again | 27 | over a cap |
| a reader never takes a prefetch's space | 8 | kept waiting (4) or refused (4), with room |
| [no drains](tiers-and-leases.md#overlapping-leases-and-a-queued-load), as before fb688e4 | 32 | promise 4 |
| drains that never grow | 10 | promise 4 |

Drains that never end, or that hold back a pinned version's readers, fail no seed; `tests/sim/leases.rs` catches both.
One of the new rules was wrong at first (seeds 453 and 4315): it counted a killed reader's space as free while chunks
were still on their way into it, if a prefetch had joined the same load.

"Crossing once" at first skipped every crowded run with an eviction, and so caught tripled imports on 1 seed of 2,000. It
now allows only for chunks that a whole rack dropped.

## What it found

Those marked * have a scenario in `tests/sim/found.rs` that was seen to fail with the fix taken out.

| fix | what went wrong |
| --- | --- |
| cb48434 * | chunks that landed after a cancel counted as held, and nobody was sent to their holder: everyone hung |
| 4b399ca * | a chunk evicted before it was reported stayed granted for ever |
| 2ab7406 * | two heads swapped failing lenders without end |
| 9ab8ddf * | a planner that seceded kept its followers, and so got the same useless plan |
| e373ae2 *, 329867e * | a corrupt partial holder, or exit, had one accuser only, and nobody went around it |
| fdc57ec *, a0e92af * | a reader that could not reach storage got the same chunks back, or tried the same two channels |
| 5516d5a * | two groups never merged while the senior one was idle: 2.0 copies |
| 4de9926 * | the cure for that re-elected a flapping planner whenever it woke, and its followers starved |
| 91877fc * | a planner starved of CPU never ended its roll call |
| 1f6a7bb *, 727c1d9 * | promise 5: a chunk evicted just as a peer received it was read again |
| 40cb855, 0b03131 | promise 5: a busy uplink got a rack cast out or found slow, and a lender's rack read twice |
| c01ccda, 855eee5, e133cc0, 9d25a47 | behind a jammed uplink, nodes aborted and restarted fetches faster than any could finish |
| 756ac9a | a lone node that flapped threw its planners away at every pause |
| 45fb160 | one slow first sample made a node report itself stopped for 9 s: 6.2 to 9.3 s for a 4.8 s load at 400 nodes, then 6.0 to 6.4 |
| 57a7de9 | a planner granted an outcast what it held, took it back, and never returned to its agent's loop (tested in `ledger.rs`) |
| 3842952 * | a flapping loader was dropped at each pause, so no planner ever waited long enough to give up on its holder |
| 3842952 | a head with no storage kept for ever a chunk that a lender had found wrong |
| 0a7a780 * | a grant for a chunk that the domain held on joining was never settled; once that chunk was evicted, the load hung |
| d382fcb | promise 5: a holder that rejoined for a last fetch left unbidden, and was written off |
| d382fcb | a slow accuser did not count, so a rack that nobody could call was never cast out |
| e3fc912 | promise 5: an old planner's dismissal crossed a new one's summons, and a holder stayed away. Ignoring such a dismissal (0ae7071) kept seven fleets of 100,000 awake; the planner now summons again |
| e493711 * | a read through a crawling lender was never taken back, however idle our own link to storage was |

The first sweep had no limit on messages, met a livelock, and filled 77 GB. Hence the rule about flooding.

Known and left: agents that start with etcd down and have never had a view each read a copy. While a domain's senior
member is dead and still registered, the roll call does not find that domain's idle holders. Planners that hold no seat
cannot find each other when every seat is out of reach.

## Error against real processes

Slowest healthy wait in seconds. "Real" is the external judge on kernel-shaped links, on a machine that other work kept
busy. The first eight rows are three runs each at 8a5f4f1, and the error is that of the medians. The last two are one
run each at f2e1c8b, with a load average of 100 to 180.

| | real | simulated | error |
| --- | --- | --- | --: |
| 16 nodes | 16.4, 16.5, 16.8 | 16.5, 16.5, 16.5 | -0.3% |
| 16 nodes, one at 5% | 16.6, 16.7, 17.6 | 16.6, 16.7, 17.9 | -0.1% |
| 16 nodes, one frozen | 16.5, 16.6, 16.6 | 16.5, 16.6, 16.6 | -0.1% |
| 16 nodes, a head frozen | 16.6, 16.8, 16.8 | 16.5, 16.5, 16.6 | -1.5% |
| 16 nodes, three crashes | 16.7, 16.8, 16.9 | 16.8, 16.8, 16.8 | +0.1% |
| 64 nodes | 20.4, 20.4, 20.7 | 20.1, 20.1, 20.2 | -1.8% |
| 64 nodes, one loading | 19.6, 19.6, 19.6 | 19.5, 19.5, 19.5 | -0.4% |
| 64 nodes, arriving over 25 s | 21.7, 21.9, 22.7 | 21.7, 22.0, 22.4 | +0.6% |
| 400 nodes, started cold | 59.3 | 54.8 | -7.5% |
| 1,008 nodes, arriving over 8 s | 35.6 | 35.4 | -0.6% |

It is optimistic where CPU is short. It says nothing about whether a node can move 12.5 GB/s.

## True sizes

640 GB in 1,200 files on the target's links; the floor is 51.2 s. One run each. A run costs from 7 minutes of a core to
well over an hour, so the chunks are larger than the 4 MiB that ships. Every run read 1.000 copies from storage.

| nodes | racks | chunk | commit | slowest |
| --: | --- | --: | --- | --: |
| 400 | 25 whole racks | 8 MiB | 9d203ab | 52.3 s |
| 400 | scattered over 150 | 8 MiB | 9d203ab | 54.3 s |
| 2,400 | 150 whole racks | 64 MiB | 9d203ab | 52.8 s |
| 2,400 | scattered over 300 | 64 MiB | 9d203ab | 53.9 s |
| 10,000 | 625 whole racks | 64 MiB | 6fc1b0e | 55.2 s |
| 10,000 | 625 whole racks | 128 MiB | 6fc1b0e, 4a0b732, 9d203ab | 59.3, 59.3, 58.3 s |
| 10,000 | scattered over 1,250 | 128 MiB | 4a0b732 | 73.8 s |

The ring of domains is as deep as there are domains, and each costs about two chunk times. With one node in each
domain, 4 MiB chunks and a 2 s model, 25, 150 and 625 domains lose 0.13, 0.25 and 0.67 s; with 16 MiB chunks 625 lose
1.44 s. So the large runs' excess is mostly their chunks'.

## Control traffic

Sent and received during one load of 32 MB in 1,200 chunks at 1/5000 scale (14 s), in racks of 16, at 4de9926. The
busiest node's figure includes what it says as an ordinary member.

| nodes | busiest node: messages | bytes | median node: messages | bytes |
| --: | --: | --: | --: | --: |
| 64 | 6,594 | 133 kB | 3,115 | 51 kB |
| 400 | 10,419 | 175 kB | 3,229 | 52 kB |
| 1,008 | 11,839 | 215 kB | 3,332 | 55 kB |

What did not scale was the start. Every follower's news made a new plan for all of them, and a 1 s load on 10,000 nodes
was still in its first 40 ms after four million events. Planners now make at most 160 followers' plans a tick (05e9cf4).

| plans a tick | busiest node's time in `Node`, 1,008 nodes | a 1 s load on 16 nodes |
| --- | --: | --: |
| no limit | 190 ms | 1.09 s |
| 512 followers' | 45 ms | 1.12 s |
| **160 followers'** | 37 ms | 1.16 s |
| three, whatever their size | 28 ms | 1.25 s |

Those times are real ones, taken by a clock put around the calls for the occasion. With three plans a tick, the fleet
planner of 10,000 nodes spent 1.7 s of one core on a 10 s load.

## Five more families

`lopsided` has small fleets with several lasting faults, and pauses at regular times. Random pauses had hidden [a hang](bugs/P1-pausing-holder.md), since a lucky
long one always came. `churn`, `tenth`, `held` and `relayed` have no failures, and each makes one kind of second read common. In `tenth`, twelve loads can share an uplink that takes
17 s for each chunk, so a host may go four minutes without one. `survey` prints a line for each seed, with any proof of a failure that was given before anything had failed.

The model is still kind in these ways: a slow link loses nothing, there is no traffic but ours, streams have no slow start, and a kernel's word is never wrong.
It is harsh in one: a link is a single queue of whole chunks, where TCP would share it.
