# T6f. After a node was moved to another etcd, each fleet's commands acted on the other's nodes
Status: fixed

In 0.3.0 a fleet has [an id of its own](../who-must-answer.md#which-fleet), and a command is obeyed only if both ends know it. What follows is the earlier, partial fix.

**How it showed.** Two fleets shared a secret, and a node was restarted with the other's `--etcd`. For 30 s its `evict --fleet` evicted on its former mates. The former fleet's `evict --fleet` evicted on it for good, and exited with 0.
**Found by.** A separate review of the operator's tools, on real processes.
**Cause.** A remembered peer or a former member counts if it answers, and nothing said which fleet it was of.
**Fix.** A command carries the cluster id of its sender's etcd, and a node that is registered in another refuses it.
**Test.** `crates/cli/tests/cluster/registry/lost_members/moved.rs::an_agent_that_has_moved_to_another_etcd_neither_obeys_its_former_fleet_nor_commands_it`, which fails without the fix.
**Cost.** Eight bytes follow each command, which earlier builds ignore. The protocol's snapshot has them as `CommandTrailer`. The former fleet's commands fail, by name, until the node is [taken off its roster](../../docs/concepts/registry.md#who-is-the-fleet).
**Still open.** The command is obeyed unless both ends have an id, and these differ. An agent has none if it is an earlier build, is cut off from etcd, or has a `--registry-dir` or no registry. Two etcds with the same peer URLs and cluster token have the same.
To refuse where one is missing would put an agent that has lost etcd out of its own fleet's reach. Only separate secrets keep fleets apart then.
`nor_does_one_that_has_moved_to_a_folder_to_no_registry_or_to_an_etcd_that_it_cannot_reach` now covers that.
**Review,** by a separate review. After a move, each fleet's commands were refused by the other, and the documented `etcdctl del` mended the former fleet at once. No command was refused as another etcd's, or wrongly confirmed, after etcd was emptied, restored (with the same or a new cluster id) or rebuilt, also with a paused agent; earlier builds and this one obeyed each other. A node that is restarted with no registry, or with a `--registry-dir`, still obeys its former fleet, and by reading so does one where either end is an earlier build.
**Review,** by a separate review. With the id as a type of its own, a moved node and its former fleet still refused each other's commands on real agents, and this build and the one before obeyed each other. By reading, the bytes are the same, and the snapshot now sees their type, though not that they follow a command.
