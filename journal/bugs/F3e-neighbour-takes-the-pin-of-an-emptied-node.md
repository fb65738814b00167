# F3e. A neighbour's `unpin` ends the pin of an agent that has lost its tiers
Status: open

**Found by** a test of what the fix of F3d left, by a model.

**How it showed.** An agent pinned a version. One of another name, with the same socket path and state folder, inherited the pin and ended it.
The first then started with no tier folder, in the same boot, and had no pin. Without the neighbour, it kept the pin through such a start.

**Cause.** The files are those of one node that was renamed and then renamed back, whose `unpin` must hold (F3c).

**Tried.**

- F3d's fix tells the two apart wherever a tier folder or a reboot shows the difference, or the first agent has run again since the second began.
- A running agent now shows itself by an abstract socket (`pins/presence.rs`), and a neighbour that sees it takes only its pins. That mends it for two that have run side by side.
  A lock beside the list would keep its disk from being unmounted.

**What is left cannot be fixed.** The first agent stops, the second runs and stops, and the first starts with no tier. They have one machine, socket path and state folder.
Those are the very commands of `a_node_with_no_disk_keeps_its_pins_through_reboots_under_other_names_and_at_another_socket`, which needs the opposite answer by promise 136.
Only the operator knows whether two names are one node. Keeping the pin would reopen F3c, whose trigger is the plainer one.

**Test.** `test_a_neighbours_unpin_leaves_the_pin_of_an_agent_that_lost_its_tiers`, which is expected to fail. `test_it_does_if_the_two_have_run_side_by_side` fails without the socket.
