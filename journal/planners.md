# Planners without a leader lock

> The election and the roll call remain. [slow-links.md](slow-links.md) replaces the rules for slow planners and members.

Promise 5 needs one arbiter of storage reads for each domain. Promise 4 needs loads to finish with etcd gone. Peers'
users report what happens between the two: the control plane hiccups, and every node goes to storage.

The starting design had three mechanisms: an etcd election, then hashing over remembered peers, then reading alone.
The two fallbacks would run only in emergencies, and a fleet in which half the nodes can reach etcd would run two at
once. We weighed that on paper and built one rule instead: **the planner is the most senior agent that answers.** etcd
only fixes seniority, by creation revision, as its own election recipe does. Agents remember the order on disk. A node
that reaches nobody is its own most senior agent, so reading alone is not a special case.

A lock would not have bought safety anyway: a frozen holder cannot know that it has lost one. What keeps promise 5 is
the **roll call**. A new planner grants nothing until each known member has joined with what it holds and is reading,
or has failed to answer. The roll call also finds idle holders and lenders, so nothing about versions is kept in etcd.

Measured with real processes, 40 nodes and a 9.6 s floor, at about 50d8df1:

| | slowest healthy | copies from storage |
| --- | --: | --: |
| etcd down throughout | 10.4 s | 1.000 |
| one rack cut off from the others and from etcd | 10.2 s (the cut rack too) | 1.75 |
| one node reaches only storage | 10.7 s (that node: 63 s, of which 60 are its link) | 2.00 |

## What it costs

- Each version that is loading wakes every agent once, and idle ones then exchange a beat a second with their planner.
- The fleet planner holds a connection to each domain. Its beats slow down as domains grow, and so does noticing a loss.
- A frozen member delays its domain's first storage read by a second.

## Wrong guesses

- **That one accuser is enough when there is only one.** A rack behind a slow uplink found all its upstreams stalled,
  had both healthy racks cast out, and read the model again: 1.92 copies. It takes two now, and one alone secedes.
- **That the manifest is small.** At 1/5000 scale it is 76 ms of a link. Domains that were sent to storage for it after
  chunks had begun to flow waited up to 2.8 s; taking it from any peer that has it, 0.8 s at worst (in the scattered
  scenario).
- **That a finished node can keep its place.** It then exported a lane while feeding a new ring at full rate: 24.4 s for
  a 16 s load. One that finished before a loader began is now a seed, outside the ring: 17.1 s (0ea5c06).
- **That a slow planner is only slow.** On a link at 0.5% whose small messages queue behind chunks, it heard its members
  late, judged them silent, and kept the lanes for itself. We first made the test's links kinder (073a5df), which was
  wrong, and undid that. Now a node whose own link is choked stands aside as planner, and the chunks that only a
  member under 8% of its neighbours has, or is reading, are read again. Sixteen runs of that test took 6 to 10 s; before,
  six took 23 to 42 s and two were stopped at 60 s. A first, looser rule also made healthy nodes that were merely waiting
  stand aside, one after another, until each was reading storage alone. The simulator found that in 1 seed of 100,000.

## An election never ends

A follower used to hang up on a planner that was a second late, hold an election, and shun that planner for a while. A jammed planner refused all callers.
Each had grown patches: for two mates that both refused, for a planner that flapped, and for distance, which looked like a jam. With round trips over a second,
planners stood aside for each other, and 6 MB took over two minutes in the checker.

Now every candidate announces its *standing*: ready, aside or fallen. The planner is the first by seniority that is on the line and ready, or else the first that is aside.
That is one order for everyone, so groups always merge. A node stands aside while peers that were near are late and its link is choked, and for 20 s after a pause of its own.
That replaces shunning, since a node knows best that it has paused. Followers stay on the line to those whom they pass over, and join on the line that summoned them.

The checker's `delays` passed on both seeds that had failed. With faults, 7,000 simulated runs were within 2% of before in every family.
[Proofs of failure](proof-of-failure.md#a-second-pass-false-proofs) has the rest.
