# Restoring from peers

After a power cut a node refilled memory from its disk alone. With a disk at a fifth of the link's speed that took 80 s beside warm
peers, where a node with an *empty* disk took 16.6 s. Users have asked that a restart touch no network, so the cure is a flag.

## Who gets which chunk
Only the last of these was built.

- **Split the version by measured rates.** It needs rates that a rebooted node does not have.
- **Let the planner grant disk reads, as it does storage reads.** Disks would read different parts, but only 32 of them, and not until a planner answered.
- **Make the disk a source with a window, like a link.** A slow or hanging disk would hold its chunks until something took them back.
- **Let the disk race the links** (`cache/src/load/race.rs`). It claims a chunk only once it has read it, so the quicker source wins, and a hanging disk
  holds up no fetch. The cost is a read wasted when a peer wins meanwhile.

Each node reads in its own random order, so with nobody warm the disks begin on different chunks, with no coordination. The shuffle stays within
runs of 4,096 chunks, so that a large version's files still arrive roughly in order. Read-ahead is turned off meanwhile.

The chain learns only which chunks the disk is bringing, and when each lands. Its planner counts those as held, so nobody is granted them from storage.
A disk that has hung is not counted on again in that load, or one that kept coming back could keep the load from storage for ever.
The race also replaced the rule that interrupted a stalled fetch to try a recovered disk.

## Result
The external judge's scenario has two racks of eight, 160 MB of BF16 weights, links of 12.5 MB/s and disks of 4 MB/s. No run read storage.
The slowest node's wait, in seconds:

| | no network | one rack rebooted | all rebooted |
| --- | --- | --- | --- |
| before chunks were coded; busy machine | 40.2 | 10.3 | 10.4 |
| coded; busy machine, load average 50 to 270 | 27.5 | **8.9** | **11.8** |
| coded; quiet machine, three runs | 27.5, 27.5, 27.5 | 6.94, 6.94, 6.92 | 7.12, 7.09, 7.10 |
| disk and link together, at the weights' entropy | 26.6 | 6.5 | 6.5 |
| the limit | 30 | 8.5 | 9 |

The second row missed two limits. Links stop coding on a crowded machine, which accounts for the first of them.

## A holder that nobody called
A test in which three disks each hold a third once read six chunks from storage. Our first guess was that the last node had answered the roll call
without its disk's chunks, but an idle member does report them. The logs showed a roll call that was over 30 ms before that node joined. It had
restarted 40 ms earlier, and the directory registry is polled only every 100 ms or more, so the planner's list lacked it.

Making every roll call outlast a poll would slow each cold load, and letting the departed linger would not help a newcomer. Instead a version's
session has the directory read again before it does anything. etcd sends changes as they happen, so there the gap is only that message's trip.

## Naming the flag
Without the flag the node may not measure its link. A card's nominal speed is often unknown or far off in a virtual machine, so the agent
keeps the best rate of its earlier fetches in its state directory. If a restore runs below that for a second, and the node knows of a peer,
the log and `status` name the flag. A node that has lost its state directory says nothing.

## Details as of 0.4.0

Rare cases and exact figures that [the manual](../docs/concepts/tiers.md) leaves out.

**Restoring from peers**

A disk is often slower than the network. With `--restore-from-peers`, a node reads its disk and fetches from peers at once, and each
chunk comes from whichever is quicker. Storage is not read for what the disk holds, unless the disk hangs or the chunk is rotten.
Each node reads in a different order, so the flag helps even when the whole fleet has lost power. With no network, the disk does it all.

A node that lacks the version needs no flag. If no peer has it in memory, many peers' disks feed the node at once, and storage adds what they cannot.

An agent remembers its link's peak rate in `link-rate`, in its `--state-dir`. Delete that file if you move the node, or its image, to a link that is 20 times slower or more.
Otherwise the link counts as fallen, and its domain may read chunks twice.
