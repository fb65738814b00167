# F5d. After the registry has lost its data, `ls --fleet` leaves out a running node
Status: fixed

**Found by** an outside checker.

**How it showed.** An agent runs and holds a version, but cannot reach etcd. `ls --fleet` still counts or names it. Then etcd is emptied. Listings fail for 30 s, and after that `ls --fleet` exits with 0, and shows neither the node nor its version.
The checker also saw `evict --fleet` exit with 0 without naming such a node. That command does say that only registered nodes were checked, and the node obeys when it returns.

**Cause.** Agents put the desired state back into an emptied registry, but not its absent members, and trust its list again after 30 s.

**Fix.** Each agent remembers who has left its view in the last ten minutes. For as long after the registry has lost it, it adds those to its own rosters, and to its answer to any survey.
The fix of [F5](F5-evict-passes-over-a-node.md) had agents write such peers back into the registry, and each removed node then needed `forget`. This needs no write, and nothing of a driver.

**Cost.** A fleet command, unlike a listing, names only those that the asked agent knew. With `--select` none is named, since their labels are lost too. An agent tells a survey of 64 at most.

**Test.** `a_running_node_that_is_cut_off_from_an_emptied_etcd_is_never_left_out_in_silence`, and `a_node_that_only_its_mate_remembers_is_named_after_the_registry_is_emptied`.
The first keeps asking, since the first listing that succeeds may still name the node. A draft that judged only that one, and required the node to be counted beforehand, saw the bug in 1 of 8 parallel runs; this one did in 12 of 12.
