# When nodes see storage differently

Two nodes with a bad credential failed 14 of 16 loads. The first node to see a permanent error announced it, the
planners passed it on, and everyone believed it. The error then blamed the healthy nodes' storage.

## The principle that was wrong

We had treated "the source is bad" as a fact that one node can observe. A node can only observe that *its view* of the
source is bad. The rule now is that **a load fails only on its own node's evidence, and only when nobody else can
help.** The message that carried a failure between nodes is gone, so no plan can fail a healthy node's load.

What remains is to decide when nobody can help. These options were weighed on paper, and only the last was built.

| option | why not |
| --- | --- |
| A vote, or two witnesses in different racks | A healthy minority is outvoted. One expired credential can cover most of a fleet. |
| Every node goes on reading until it fails for itself | One rotten chunk near the end has every node read the model. |
| Pass the bad chunk from reader to reader | Two planner round trips for each of 400 nodes, one after another. |
| Have everyone try each chunk that anyone doubts | A denied read is free, but each denied node would cost one chunk from every healthy one. |
| **Pass it on, and if it is still missing after 2 s, have everyone try it** | Costs nothing while the trouble is local, and a chunk or two for each node when it is not. |

Lenders needed a change too. They were sent a path that the borrower had looked up, so a borrower with no storage could
not borrow, and they did not lend manifests. They now look the version up themselves, and withdraw when their own storage fails.

On an outside judge's 16 nodes, over three seeds on a busy machine, the slowest wait was 7.0 to 7.5 s with two nodes denied,
four unmounted or a rack stale (floor 6.4 s), and 10.4 to 10.8 s with 12 of 16 denied (floor 10 s). Storage was read at
most 1.09 times. A source that was bad for everyone failed every load after 0.22 to 0.28 copies.

The cost is that a mistyped digest is reported after 1.5 to 3 s instead of at once. With very many idle agents, a bad
source is reported after 10 s, and until then lenders go on reading the rest of the model, once.

## Why 210,000 seeds and a clean independent check missed it

Both rigs were written with the same belief as the code, and neither could express its opposite.

- The simulator's `BadSource` was drawn only for all hosts at once, and even that was not the limit: `is_rotten(chunk)`
  did not take a host. A manifest could not be refused at all.
- Its judge excused a failed load if *anyone* had lately read that chunk wrong. That is the bug, written as a rule. More
  seeds could only have confirmed it.
- The checker's one HTTP store gave every client the same answer. Its author worked from the documents, which said
  that a forbidden file "fails the load" and never said whose.
- The faults that did strike one node's storage (no route, errors, a hung mount) were all transient, and so took the
  other path through the code. They made the area look covered.

Seeds explore orderings of the faults that we thought of. A useful question for each shared thing is whether two nodes
could disagree about it.

## What drawing these faults found

The `views` family denies storage, or makes it stale, for a host, a rack, a random half, all but one, the planner or the
heads. It also sets clocks ahead. Its judge demands that a failed load's own host saw the fault, and that, with no other
fault in the seed, no load fails while any sound host is running. The first fix passed every older seed and both outside
scenarios, and still had these:

| seeds | what happened | fix |
| --- | --- | --- |
| a real cluster | A node that started 100 ms before its peers gave up in 10 ms. | Wait 1.5 s for newcomers. |
| 573, 656, 737 | The only sound host had cancelled its load, and former loaders did not lend. | They lend unless they hold everything. |
| 1448 | Storage was mended, but the host kept its blame and waited on a peer that could not read. | Blame lapses after 20 s without a chunk. |
| 1650, 3192 | A sound reader took the lowest chunks first, and did not reach the doubted one in 10 s. | It is read first, through lenders too. |
| 5454, 11442 | A denied host could get the manifest from no peer, and neither failed nor loaded. | It fails after 20 s. |
| 7860, 8207 | A denied host waited for ever on a loader with no route to storage. | Such a loader is waited for only 10 s. |

After these fixes, 20,000 seeds pass. Skewed clocks found nothing. The checker's `views` stretch finds 66 breaches in the old binary on one seed, and
its storms now draw these faults too.

## A patchwork of mirrors

The checker gave half the nodes a mirror without one file, and the other half a mirror without another. Every chunk
could be read by three nodes, and all seven loads failed. We had made the same mistake one level down: a node that fails
on one chunk has learned about *that chunk*, and we took it for a fact about the version. The simulator's judge counted
only wholly sound hosts as able to help, so no seed could object.

Blame still stops a node from reading, but it is now only a guess about other chunks. A blamed loader that is asked twice
to check a chunk reads it, and drops its blame if that works. A blamed lender takes one more turn. No load is given up
until 1.5 s after the first check. Each change of reader costs a second or two, so a mirror with hundreds of scattered
holes is slow.

| other option | why not (figures are simulated) |
| --- | --- |
| Each node reports the files that it cannot read, and both ledgers grant around them | Not built. It would be quicker on many holes, but it changes the messages, the permits and both planners. |
| A check drops the blame at once | Nodes read on in a source that is bad for all: 1.03 copies, where the test allows 1.0. |
| Blamed loaders read at the first check | With one sound reader among 48, 1.81 copies, where the test allows 1.7. |

In another run, pauses of the whole machine made four denied nodes secede. Each then planned for itself, found that
nobody could help, and failed, ten seconds before a sound loader finished. A planner that hears nobody cannot know that.
So a node that has seceded goes back to the others instead of giving up, if a chunk has come in the last 30 s and it is
not still flapping. Going back only once was too little for a peer that sent garbage for 12 s. Counting 10 s from the first
return was too much, because each new domain planner began the count afresh: seeds 200 and 2155 waited over a minute.

We also tried having a node forget its pauses when it blamed its storage. One that kept stopping then never left the others, and
its load of a bad source did not fail in time (wide seed 362). Forgetting only after a recent chunk, and going back only once
for each such chunk, both still failed that seed. So the rule is gone.

## Storage that hangs for some nodes

The checker found nodes at 97% for over 65 s beside whole copies, because a chunk being read from storage was never taken
from a peer. A head now abandons its reads once all have stalled and upstreams have every one. At first it then read them
again through a lender (uneven seed 858), so an abandoned read now counts as read. The wait for a store that answers nothing
also doubled with each failure, to 384 s by arithmetic, while others waited for that chunk. It now stops at 24 s, which only
a unit test has shown. The price is that a store whose smallest request takes longer cannot be read ([since mended](bugs/P14-very-slow-store.md)).

## What the rigs still assume away

- **Every node's record of a version is the same.** A mirror whose record names another folder is not drawn.
- **Storage is equally fast for all, and never throttles one client.** Links differ, but there is no 429 for one node.
- **Every node has the same secret, protocol and flags.** Real tests cover one wrong secret, but no seed does.
- **Every node agrees on who is in which domain,** apart from staleness. Two agents never share a name or an address.
- **Clocks run at the same rate,** though they may disagree.
- **Peers do not lie in control messages.** The fuzzer shows that a lie causes no panic, not that loads survive it.
- **A node's own memory, disk and descriptors never fail in the simulator,** and there are no local users in it.
- **A proxy in front of storage never answers 200 with an error page.** It would look like wrong bytes, which is drawn.

## Hung mounts, and strangers

Tests used named pipes to stand for a hung mount, which hid that a publisher could plant one: 24 stuck opens closed a
directory store until a restart. Pipes are now refused, the tests mount FUSE with no server, and a call that is given up on
no longer holds a place. The disk tier and the store share one watchdog, with two policies. A disk stays given up until
every stuck call is back, because a stuck write may yet land. A store is only read and has no stand-in, so it is tried again.

For links that leave the store, we considered following those that root owns. But root unpacks other people's
archives, so no link may leave.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/reference/stores.md) leaves out.

**When storage fails one node**

1. A node that finds a file forbidden, missing or changed, twice, stops reading that version from its own storage. Its
   chunks go to other readers, and it loads from its peers. Each new load tries its own storage again, as does
   one that has received nothing for 20 s.
2. If every loader is in that state, idle agents read the manifest and the chunks for them.
3. If a chunk that one node could not read is still missing after 1 s, every loader tries that one chunk, even if
   it has failed on another, and one that succeeds reads on. So it is enough that each chunk can be read by some node,
   and a source that really is bad costs each node about three chunks.
4. When nobody is left to try, and nobody has come in 1.5 s, the loads fail, each with what its own node saw. If some nodes cannot reach storage at
   all, or there are very many idle agents to ask, that happens 10 s after the last read that was getting anywhere.
   A loader whose reads are failing is waited for until 45 s after storage last gave it a chunk.
   Listed agents that have yet to answer, and the successors of dead seniors, are first waited for, for up to 15 s. One that has supplied the load has 30 s.
   A node also fails by itself, once it has had no chunk for half a minute, or for five minutes while its upstreams answer, unless its planner says that another node is in the middle of a slow read.

`status` lists such a node under TROUBLE with the cause, as do its log and any `run` that is kept waiting there. The gauge
`chainload_storage_failing` is 1 for up to 15 minutes: until the read that failed succeeds, which the agent tries every 30 s, or a later load of that version reads storage well.
`chainload_storage_errors_total` counts failed reads by reason. A store that cannot be reached at all (a closed port, an
unknown CA, a directory that does not exist) is reported in the same places, but loads wait for it instead of failing.
A version that a store does not list counts as missing files only on a node that loads it. If an idle agent's store lacks it, the node that asked it to lend says so under TROUBLE.
A directory with nothing
in it may be a bare mount point. Loads wait for one that the agent has read from before. Otherwise, if no peer can help, a load fails with 1 and says so, and one by 12 digits waits.
