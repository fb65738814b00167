# F3e. A neighbour's `unpin` ends the pin of an agent that has lost its tiers
Status: fixed

**Found by** a test of what the fix of F3d left, by a model.

**How it showed.** An agent pinned a version. One of another name, with the same socket path and state folder, inherited the pin and ended it.
The first then started with no tier folder, in the same boot, and had no pin. Without the neighbour, it kept the pin through such a start.

**Cause.** The files are those of one node that was renamed and then renamed back, whose `unpin` must hold (F3c).

**Tried.**

- F3d's fix tells the two apart wherever a tier folder or a reboot shows the difference, or the first agent has run again since the second began.
- A running agent now shows itself by an abstract socket (`pins/presence.rs`), and a neighbour that sees it takes only its pins. That mends it for two that have run side by side.
  A lock beside the list would keep its disk from being unmounted.

**Fix.** Only the operator knows whether two names are one node, so the agent no longer guesses: [a state folder has one owner](../one-state-folder.md), and refuses any other.

**Test.** `another_agent_in_a_state_folder_loads_but_neither_gets_nor_changes_its_pins`, and `a_renamed_node_is_handed_its_pins_and_a_former_name_brings_none_back` for F3c.
