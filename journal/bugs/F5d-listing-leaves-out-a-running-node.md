# F5d. After the registry has lost its data, `ls --fleet` leaves out a running node
Status: open

**Found by** an outside checker.

**How it shows.** An agent runs and holds a version, but cannot reach etcd. `ls --fleet` still counts or names it. Then etcd is emptied. Listings fail for 30 s, and after that `ls --fleet` exits with 0, and shows neither the node nor its version.
The checker also saw `evict --fleet` exit with 0 without naming such a node. That command does say that only registered nodes were checked, and the node obeys when it returns.

**Cause.** Agents put the desired state back into an emptied registry, but not its absent members, and trust its list again after 30 s.

**Attempts.** None was built. The fix of [F5](F5-evict-passes-over-a-node.md) had agents put back every peer that they remembered. That went when the fleet became the registered agents, since each removed node then needed `forget`.
Putting back only those of the last ten minutes would need no `forget`.

**Test.** `crates/cli/tests/cluster/registry/lost_members/absent.rs::a_running_node_that_is_cut_off_from_an_emptied_etcd_is_never_left_out_in_silence` is expected to fail.
It keeps asking, since the first listing that succeeds may still name the node. A draft that judged only that one, and required the node to be counted beforehand, saw the bug in 1 of 8 parallel runs; this one did in 12 of 12.
