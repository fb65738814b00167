# N8. A load that storage denies fails, though a peer could supply it
Status: open

**Found by** a separate test of the agents, by a model.

**How it showed.** It exited with 65 after 3 to 60 s, in three ways.

**Cause and fix.** Two are fixed, and their first reproductions pass.
- A rack that was judged slow gave nobody its manifest. It now does, if no able node has it and all who want it blame their storage.
- `GiveUp` failed every load that blamed its storage, whatever its part. A member now disregards it if it is being fed, and its part lacks the chunk that it was last asked to check. The protocol is unchanged.
  Sparing every such part, fed or not, made a bad source fail them one by one: `parts` 93000054 read 16 to 37 copies, against 6 to 13.

**Still open.** A node that is loading one part lends nothing of another. If no idle node can read, a denied part waits until the others have ended, or fails after a minute.
The agent would have to serve reads outside its part during its own load. That has not been built.

**Test.** `testing/sim/tests/sim/denied.rs`. The first two failed in every round without their fixes. `a_part_does_not_fail_while_those_who_could_read_it_load_another` is expected to fail. It shows the wait, and not the exit.
