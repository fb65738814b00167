# N8. A load that storage denies fails, though a peer could supply it
Status: fixed

**Found by** a separate test of the agents, by a model.

**How it showed.** It exited with 65 after 3 to 60 s, in three ways.

**Cause and fix.** The first reproductions of all three pass.
- A rack that was judged slow gave nobody its manifest. It now does, if no able node has it and all who want it blame their storage.
- `GiveUp` failed every load that blamed its storage, whatever its part. A member now disregards it if it is being fed, and its part lacks the chunk that it was last asked to check. The protocol is unchanged.
  Sparing every such part, fed or not, made a bad source fail them one by one: `parts` 93000054 read 16 to 37 copies, against 6 to 13.
- A node that was loading one part lent nothing of another. It now does, through [the canvass](../canvass.md). On real agents the denied part takes 25 s, of which 20 are the wait for the canvass.

**Test.** `testing/sim/tests/sim/denied.rs`. All three fail in every round without their fixes.
