# A17c. A state folder that was shared or had moved lost a use
Status: fixed

**Found by** a separate test of the operators' tools, by a model.

**How it showed.** With no fault, `gc` deleted a checkpoint that had been loaded within the grace, and had since left its node. Either a second agent shared the `--state-dir`, or the agent had none and was restarted with a disk tier, which moves the default.

**Cause.** The only record was `uses.json` in that folder. Each agent overwrote it, and a missing one meant "never used".

**Fix.** The uses are also written beside both lists of pins, under the agent's own name, and an agent that starts joins all three.

**Test.** `a_load_counts_though_another_agent_shares_the_state_folder` and `a_load_counts_though_the_state_folder_has_moved_or_been_lost`.

**Cost.** Two more small writes for each use, which no load waits for.
