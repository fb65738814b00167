# K14. A fleet command does not name a node whose labels changed while it had no registry
Status: partly fixed

**Found by** an outside checker.

**How it showed.** `evict --select pool=a` exited with 0, and left out a running node that had restarted with that label while cut off from etcd. If the only selected node was absent, the command was recorded, and exited with 1.

**Cause.** Absent nodes were selected by the labels that the registry last had.

**Fix.** Absent nodes that only their labels leave out are asked for them. A command whose targets are all absent succeeds, unless `--nodes` insists on one.
A survey was tried first, but a node that has never kept a record does not know its fleet, and answers no survey.

**Test.** `a_node_that_got_its_label_while_it_had_no_registry_is_named_by_what_selects_it`. `…is_named_even_once_it_has_stopped` is expected to fail.

**Cost.** With `--select`, a command waits 2 s for nodes that have died within ten minutes. One that was relabelled and is dead too cannot be named: no other process has ever had its new labels. It still obeys on its return. Nor is one whose earlier registration has yet to run out, for 15 s.
