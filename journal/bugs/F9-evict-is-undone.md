# F9. A confirmed `evict` is undone by a restored disk or a waiting rollout
Status: fixed

**Found by** a separate test of the fleet's tools, by a model.

**How it showed.** A backup brought the version back if `evict` had found no copy, or if the agent was running. A node that had lost etcd staged a cancelled rollout in the freed room.

**Cause.** Such an eviction was not recorded, a running agent spared a backup on purpose, and rollouts did not hear of evictions.

**Fix.** Every eviction is recorded, with the id below which a copy is older. It also ends the node's waiting attempts at that version.

**Test.** `no_backup_brings_an_evicted_copy_however_it_is_restored_and_though_evict_found_none`, `an_eviction_ends_an_attempt_that_was_waiting_for_room`, and backups in `what_was_confirmed_stays_so`.

**Cost.** Evictions of unknown digests count among the 800 that the list keeps.
