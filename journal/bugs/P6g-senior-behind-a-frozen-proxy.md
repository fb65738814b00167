# P6g. A senior behind a frozen proxy holds up its mates
Status: open

**Found by** a separate test of the core, by a model.

**How it showed.** Calls to it connect and get no answer, while its own get through. A load of 3 s took its mates 16 s, and other racks 11. With three such seniors, storage served six copies.

In the simulator the healthy take 18 s in one rack of three (8.5 s with no fault), 25 s in two, and 15 s in racks of 3, 3 and 2, with each of six seeds.
The times are the same if calls to the senior do not even connect, as behind a firewall.

**Cause,** as traced in the simulator. The senior summons the others on lines that it opens, so it plans for its rack and for the fleet. It grants itself chunks that nobody can fetch. Two waits follow, one after the other:

1. A quarantine takes two accusers. It came after 13 s, and only then were those chunks read again.
2. The next rack must call the senior to learn where its rack's lanes leave (`Border`). It goes alone only after 8 s with no new chunk, and its own reads after the quarantine start that wait afresh. It left after 23 s.

**Attempts.** We first guessed that the mates' roll call waits 15 s for the senior (`RollCall::keeps_away`). Excusing one whose summons has gone unanswered for 5 s still left 8 to 19 s, in eight runs on real agents. In the trace the mates call no roll: they follow the senior within 3 ms.

**Test.** `a_senior_that_cannot_be_called_holds_nobody_up`, in the simulator, is expected to fail.
On real agents, a rack of three whose senior advertised a port that never answers showed it in only 2 runs of 15.
In four runs each, the others took 2 s if that senior was idle or loaded later, 1 to 13 s if it loaded with them, and 10 to 19 s with a second rack.
