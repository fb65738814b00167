# A17b. A load is forgotten if its node loses every trace of it
Status: fixed

**Found by** a model, while fixing A17.

**How it showed.** A node loses its `--state-dir`, its spare list and its copy, or gets back a backup of all three. `gc` frees the version, if nothing else has used it within the grace.

**Cause.** Such a node looks just like a new one.

**Tried.** To count a new node as having used everything would stop `gc` for good in a fleet that gains a node each week, and agents cannot write to the store.

So no fix is possible from the nodes. etcd could keep a second record, but a load must work without etcd, and `gc` must free an unused version after etcd is emptied, so that would only add a third loss to the trigger; it was not built.

**Narrowed.** Since [A17c](A17c-state-folder-loses-a-use.md) the uses are also kept beside the spare list of pins, so no loss or restore of the `--state-dir` alone matters. It now takes the whole machine.
[A17e](A17e-gap-in-the-record-of-uses.md) notices a rollback, and with [A17f](A17f-use-that-no-file-took.md) any use that no file took. But its trace lies beside the socket, so a reboot after either is the same case. So is a version that an earlier build used and evicted before this one first recorded a use.
Since A17f a power cut loses only a use that is still being synced, and a disk that is mended under a running agent loses none. If no disk takes a write, and the socket's folder takes none or is emptied, the node is left just as an idle one after a power cut.

**Fix.** Agents copy their uses to the registry, and a new registry frees nothing for one grace. Without a registry, `gc` refuses unless it has `--single-agent`. See [the decision](../gc-vanished-nodes.md).
A reproduction with one agent and no registry is therefore refused. A use is still lost if its node is destroyed before it reaches the registry.

**Tests.** `a_load_counts_though_its_node_has_lost_everything`, `etcd_keeps_the_uses_of_a_node_that_has_vanished`, `a_new_registry_frees_nothing_for_one_grace` and `a_registry_that_has_gone_back_to_a_backup_counts_as_new`.
