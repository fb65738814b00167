# Which chunk next

Servers trickle in, and each should wait about one floor from its own arrival. A latecomer cannot go behind the tail:
the nodes already loading use all of each other's upload, so it has to pay its way by relaying. It can only relay
what the others still lack. So it must join the chunks that are flowing now, and go back for the rest afterwards.

The test is 64 nodes arriving over 25 s, with a floor of 19.2 s: real processes on kernel-shaped links, one run each.

| design | commit | slowest | median |
| --- | --- | --: | --: |
| Defer whatever any downstream node has, and pass that upstream | 40b8702 | 42.0, 40.4 | 30.8, 29.7 |
| The planner gives each latecomer a snapshot to defer | 02abd81 | 36.8 | 20.4 |
| The same, with an override for exports, and fewer bypasses | fdcf476 | 28.7 | 20.9 |
| Those ahead say what they lack; it replaced all three in c00e90f | 50d8df1 | 21.5 | 19.7 |

The last row also has better [bypassing](bypass.md). Simulated with nothing else changed, the new rule took the wait from
1.82 floors to 1.44.

The first design took the *union* of what others had, where it needed the intersection: a chunk that the next rack had
was deferred although the oldest node in this rack was waiting for it. The snapshots fixed that and went stale, and each
patch (for late racks, for exports, for the second lap) needed another. The winner says the opposite thing. A node tells
an upstream that is *behind* it what it lacks and how much it has left, and the upstream fetches for the nearest to
finishing first. It needs no planner and no clock, it errs towards urgency, and it serves slow and thawed nodes too.

Two details mattered. Keeping only the three most urgent needs dropped a rack's own oldest node whenever three importers
were further ahead (simulated 1.25; 1.15 with twelve). And holding back unhurried chunks while any hurried ones waited
made lagging nodes throttle themselves; order within each link is enough.

## Oldest offer first, not lowest number

With sets in place of queues, the lowest chunk was the natural pick, and in shallow fleets it is nearly as good. But
it makes the fleet march in step: the last chunk read starts to move only at the end, and then crosses every domain
while everyone waits. At 1,008 nodes the last 8 s were a trickle. In the order offered, far chunks travel while near
ones are being used. Simulated, with arrivals over 6 s: 1.16 floors against 1.06 (18c9cc9).

Chunks that an upstream has just read from storage jump the queue, so that none has a single copy for long.

## How far to read ahead

Heads stop reading while their chain has 0.4 s waiting. Without that limit a half-speed node goes on reading and sits
on chunks that only it has (simulated: 1.08 against 1.04). We had guessed that a longer read-ahead was the cure for deep
rings, and under lowest-first it was. It hid the real cause.
