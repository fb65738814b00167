# F127. The one state bred five bugs, before any release
Status: fixed

**Found by** a separate test of the fix, by a model.

**How it showed.**

1. A state folder that was mounted late was overwritten, once the blank list had replayed an old eviction.
2. 0.4.0 ran on the new state, found no `obeyed`, and let an old `unpin --fleet` take a pin.
3. A renamed container, whose pins lay only under `--disk-dir`, could not be handed them.
4. With no registry, a restart undid an `evict`, since the rollout now outlasted it.
5. On a full disk, the list of 0.4.0 outgrew the room that was kept for it, so `unpin` failed.

**Cause.** Each was a case that 0.4.0's separate files had covered by accident.

**Fix.** The older list wins in the state folder, and a list is written only in the folder from which it was read. The file has a mark that 0.4.0 cannot read. A spare's place has an `owner` to delete. A local `evict` ends that node's earlier rollouts for good, in a fleet too. `obeyed` is read beside the list until it has been written as a note.

**Test.** `a_state_folder_that_is_mounted_late_keeps_its_pins_and_gains_those_from_meanwhile`, `the_list_of_0_4_0_takes_no_more_room_for_what_was_obeyed_and_0_4_0_cannot_read_ours`, `a_renamed_node_that_has_only_its_disk_is_handed_the_spare`, and `a_restart_does_not_bring_back_the_rollout_of_a_version_that_was_evicted_here`.
