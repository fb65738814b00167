# P6g. A senior behind a frozen proxy holds up its mates
Status: partly fixed

**Found by** a separate test of the core, by a model.

**How it showed.** Calls to it connect and get no answer, while its own get through. A load of 3 s took its mates 16 s, and other racks 11. With three such seniors, storage served six copies.

In the simulator the healthy take 18 s in one rack of three (8.5 s with no fault), 25 s in two, and 15 s in racks of 3, 3 and 2, with each of six seeds.
The times are the same if calls to the senior do not even connect, as behind a firewall.

**Cause,** as traced in the simulator. The senior summons the others on lines that it opens, so it plans for its rack and for the fleet. It grants itself chunks that nobody can fetch. Two waits follow, one after the other:

1. A quarantine takes two accusers. The senior is heard on other lines, so a mate accuses it only once a call has timed out, after 10 s. The quarantine came after 13 s, and only then were those chunks read again.
2. The next rack must call the senior to learn where its rack's lanes leave (`Border`). It goes alone only after 8 s with no new chunk, and its own reads after the quarantine start that wait afresh. It left after 23 s.

**Attempts.** We first guessed that the mates' roll call waits 15 s for the senior (`RollCall::keeps_away`). Excusing one whose summons has gone unanswered for 5 s still left 8 to 19 s, in eight runs on real agents. In the trace the mates call no roll: they follow the senior within 3 ms.

Two rules were then built ([patch](../uncalled-senior.patch)). With `XA`, a mate accuses an upstream that has never answered and whose kernel takes calls for it. With `XB`, a rack goes alone a second after its accusation if it knows no exits at all. Seconds for the slowest healthy node:

| | Neither | `XA` | `XB` | Both |
|---|---|---|---|---|
| Simulated, one rack | 18.0 | 14.9 | 18.0 | 14.9 |
| Simulated, two racks (the limit is 14.5) | 25.2 | 20.4 | 16.1 | 14.5 |
| The same, if calls do not connect | 25.2 | 25.2 | 16.1 | 16.1 |
| Real agents, one such senior (the limit is 13) | 16 | | | 11 |
| Real agents, three | 20 | | | 19 |

They were not kept. Two cases still pass the limit, two simulated racks read up to 1.9 copies instead of 1.5, and three such seniors still cost six. `XA` also lets chunks be read again sooner, and the sweeps were not run with it.

**Fix.** A node that nobody has called, while a mate has tried, [loses its duties](../a-deadline-and-one-way-calls.md) after 1.5 s, and is cast out after 5. Two racks take 7.4 s.

**Still open.** If every rack's senior is like that, no seat can be reached, and each rack reads a copy by itself: 17 s, against 4.5 with no fault.

**Test.** `a_senior_that_cannot_be_called_holds_nobody_up`, in the simulator. `seniors_that_cannot_be_called_in_any_rack_hold_nobody_up` is expected to fail.
On real agents, a rack of three whose senior advertised a port that never answers showed it in only 2 runs of 15.
In four runs each, the others took 2 s if that senior was idle or loaded later, 1 to 13 s if it loaded with them, and 10 to 19 s with a second rack.

**Why the chain cannot mend the rest.** Traced in the simulator: within 4.5 s each rack has a sound leader, and each of those coordinates for itself. A rack knows only the other racks' oldest members, and none of those takes a call.
So no message can pass between racks, in either direction. Two readers need 12.5 s for their rack's copy, and the limit is 14.5. The registry would have to name another member, as by having such a senior register afresh.
