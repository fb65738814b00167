# Many versions' lines on one connection

## The problem

[In the region](region.md), over 5,000 lines reached the fleet's planner within seconds, one for each version in each rack. Each cost its one thread a TCP, a TLS and our own handshake, and
then a system call and a packet for each message. Storage idled for 15 s, followers timed out, and planners split.

## The options

| | why or why not |
| --- | --- |
| One line and one election in `chain`, [as designed](one-control-plane.md#the-design) | It would also end each version's heartbeats. But it changes what every proof of failure rests on, and reorders every simulated run. Not built. |
| More threads, or more planners | Tried, and [lost](region.md#what-we-tried). |
| A library's multiplexer, such as yamux or HTTP/2 | Their windows are for each stream or connection, where our allowances are for each address. What a call must show would be ours to write in any case. Not built. |
| **Five kinds of frame, below `chain`** | `chain` and the simulator do not change. A line's bytes pass through the same reader, allowances and claims as before. |

## What a call has to show

`chain` reads more from a connection than its messages.

- **The round trip.** Each call first sends a check on the trunk, and its answer stands for the kernel's. That includes the agent's lateness, so it errs towards patience. A call that joins another's handshake is told no sooner than that one's round trip.
- **A stopped agent, and a dead path.** If the check takes four times as long as the last, within 100 to 500 ms, a new trunk is dialled as any connection is. The first to answer wins. Nothing of the line has been sent by then, so nothing is sent twice.
  Calls share a handshake only in its first second, so one that is stuck traps nobody for long.
- **A link's rate.** Probes and ballast keep their own connections. So do the index's lines, and all lines of an agent with one version, which behaves as before.

A line has one piece of 8 KiB in the queue at a time. There are no windows: a line that falls too far behind in reading is closed, so the trunk never waits for it.
The simulator does not play trunks. In it, a lost packet holds up one line, where on a trunk it holds up all.

## What it gains

With nothing else changed, seed 12 of the region took 66.5 s, with one planner and 1.003 copies. It had taken 137.7, 89.9 and 73.1 s, on other machines.
With faults, seed 11 took 78.4 s, where 1,027 loads had been unfinished at 150 s. Arrivals over 50 s took 62.1 s, where eleven loads had been unfinished at 100 s. [The region's entry](region.md#with-trunks) has the rest.

The planner's thread is still nearly full for the first 10 s, since each version keeps its own election, roll call and heartbeats.
An outside check of promise 6 held in all 88 collapses. We did not count how many of those used a trunk.

## A separate review

An outside check was changed so that each reader asks for four versions at once. It ran a debug build, on a machine with a load of 55 to 140. Where a limit was passed, the same build ran with trunks turned off.

| what was tried | with trunks | without |
| --- | --- | --- |
| Lasting kills, pauses and one-way cuts; 24 reboots while planners die | Every load finished, with no stampede. | |
| Far, queued and shared links, and four nodes that lose 5% | No chunk was read twice. | |
| Jitter | No chunk was read twice. | The same. |
| Links of 12.5 kB/s and up | No chunk was read twice. | 12 reads were repeated, and a load took 288 s, with 86 s between chunks. |
| Links that differ 400-fold | One read was repeated, after a silence of storage. | Three were, after an agent was starved. |
| A link falls to 1 Mbit/s | 5 of 60 trials passed 10 s; the worst took 22 s. | 5 of 45, and 20 s. See [P6](bugs/P6-collapsed-loader.md). |
| One of 16 falls to 5%, or freezes | 5 to 14 s; one of 8 passed 10 s. | 6 to 11 s. |
| One of 8 reads storage at 50 kB/s | 12 to 39 s. | 8 to 42 s. See [P23](bugs/P23-slow-reader-of-storage.md). |

So several versions at once make P6 and P23 worse, and these runs do not show that trunks do. Each row on hard links is one run.

Eight agents then loaded 496 versions, 16 at a time, through 35 faults. Every load finished, and no agent's own memory ended above 29 MB.
In another run three agents vanished without closing anything. Five minutes later, which is when a stream of chunks is abandoned, every agent was down to 17 descriptors and no connection to a peer.

Junk, empty and stray pieces, floods of checks and of new lines, and a peer that never reads crashed nothing. They do slow loads: see [S10h](bugs/S10h-trunk-frames-are-not-charged.md).
The two tests that the change touched are as strict as before. The new ones passed 60 times of 60 under that load.
