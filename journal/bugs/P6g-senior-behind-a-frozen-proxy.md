# P6g. A senior behind a frozen proxy holds up its mates
Status: open

**Found by** a separate test of the core, by a model.

**How it showed.** Calls to it connect and get no answer, while its own get through. A load of 3 s took its mates 16 s, and other racks 11. With three such seniors, storage served six copies.

**Cause.** Not traced. We guessed that it is heard, so it is never silent, and its mates' roll call waits 15 s for it (`RollCall::keeps_away`).

**Fix.** None. Excusing one whose summons has gone unanswered for 5 s still left 8 to 19 s, in eight runs on real agents. So that guess is not the whole cause.

**Test.** None. A rack of three whose senior advertised a port that never answers showed it in only 2 runs of 15.
In four runs each, the others took 2 s if that senior was idle or loaded later, 1 to 13 s if it loaded with them, and 10 to 19 s with a second rack.
