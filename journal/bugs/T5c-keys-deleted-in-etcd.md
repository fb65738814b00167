# T5c. After Chainload's keys were deleted in etcd, fleet commands missed agents without a warning
Status: fixed

**How it showed.** After `etcdctl del --prefix /chainload/`, 5 of 15 listings had three healthy nodes of four, and exited with 0. So did an `evict --fleet` that missed a node which was paused for 3 s.
**Found by.** A separate review of the operator's tools, on real processes.
**Cause.** An agent doubted the list only if its lease was gone, or [the revision had fallen](T5a-restored-etcd.md). A deletion does neither.
**Fix.** It also doubts it for 30 s when its own entry is gone, or has had to be created anew, as after a deletion while it was not connected.
**Test.** `crates/cli/tests/cluster/registry/lost_members/lost_data.rs::a_command_fails_while_agents_return_to_an_etcd_whose_keys_were_deleted`, which fails without the fix.
**Cost.** Fleet commands fail for those 30 s, as after any other loss of etcd's data.
**Review,** by a separate review. A separate review ran the first reproduction, and deleted the keys while the asked agent was paused: listings failed, and were whole 35 s later. Restarts of an agent or of etcd, and a namesake, raised no false doubt. An agent that is restarted within the 30 s forgets its doubt, and its listing exited with 0 without a paused node of another domain, which is T6b.
