# F3e. A neighbour's `unpin` ends the pin of an agent that has lost its tiers
Status: open

**Found by** a test of what the fix of F3d left, by a model.

**How it showed.** An agent pinned a version. One of another name, with the same socket path and state folder, inherited the pin and ended it.
The first then started with no tier folder, in the same boot, and had no pin. Without the neighbour, it kept the pin through such a start.

**Cause.** The files are those of one node that was renamed and then renamed back, whose `unpin` must hold (F3c).

**Tried.** F3d's fix, which tells the two apart wherever a tier folder or a reboot shows the difference. Here neither does.

**Test.** `test_a_neighbours_unpin_leaves_the_pin_of_an_agent_that_lost_its_tiers`, which is expected to fail. Its agents run in turn, with no containers.
