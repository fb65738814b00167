# T5. `ls --fleet` and `status` left out most of the fleet, with no warning
Status: fixed

**How it showed.** Just after etcd had hung or been emptied, a listing spoke of one node of six.
**Found by** the first reviews, of fe1f93d.
**Cause.** As for T1: the survey threw away what `pin` and `evict` knew.
**Fix.** Listings use the same `Fleet::find`. After a stall the roster still names everyone. After etcd was emptied they warn, in
`registry_error`, for 30 s. An asker that has restarted meanwhile calls the peers that it remembers, and warns if etcd lacks a live one.
**Test.** `crates/cli/tests/cluster/registry/lost_members/lost_data.rs::listings_warn_while_agents_return_to_an_emptied_etcd`,
`crates/cli/tests/cluster/registry/lost_members/unregistered.rs::an_agent_that_has_lost_etcd_is_still_listed_and_commanded`, which fail without the fix.
**Cost.** A listing waits 2 to 5 s for a node that fell silent within 10 minutes.

**Review.** A restore from a backup, with logins on, gave T5a. A listing in doubt warned, but still exited with 0 (T5b).
