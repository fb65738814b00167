# F25. A restored etcd revives ended rollouts, and a drill commands real agents
Status: fixed

**Found by** a model, reading the manual, which admitted both.

**How it showed.** An agent of a copy of etcd could evict on a real agent that had lost etcd, and a node that was moved between the two carried changes either way. A backup from before 256 rollouts brought ended ones back.

**Cause.** A command was obeyed on its caller's word, and the log of ended rollouts went by dates.

**Fix.** [The fleet's record](../the-fleets-record.md). A node takes orders only from its own registry, and no copy of the record can set an agent back.
What is left cannot be known: while every agent that heard of a change is down, one that never heard of it follows the backup. It is then in the position of any absent node, and catches up likewise.

**Test.** `an_agent_of_a_copy_of_etcd_does_not_command_the_fleet_nor_bring_its_commands_back`, `what_one_agent_knew_outlasts_a_power_cut_after_which_etcd_is_empty_or_old`, and `crates/registry/src/record/simulation.rs`.
