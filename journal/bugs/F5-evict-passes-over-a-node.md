# F5. `evict --fleet` succeeds past a node that holds the version
Status: fixed

**Found by** a separate test of the fleet's tools, by a model.

**How it showed.** It did after etcd was emptied and a restarted agent came back first; after a power cut; after a restore with a raised revision, or an expired token; beside a namesake; and after 0.2.0's `status`.

**Cause.** Agents guessed whether etcd had lost data, only one in each domain repaired it, and none remembered through a restart. A name alone made a successor.

**Fix.** Every agent keeps its peers on disk, and puts back any that is missing and not forgotten. A successor needs the same machine and socket. See [the design](../what-etcd-loses.md).

**Test.** `what_one_agent_knew_outlasts_a_power_cut_after_which_etcd_is_empty_or_old`, `an_agent_of_the_same_name_at_another_socket_is_no_successor`, `to_strike_an_absent_node_off_the_roster_does_not_forget_it`, and the property test in `witness.rs`.

**Cost.** One more key for each node. A machine that is replaced under its name, at another address, must be forgotten.
