# F102. An agent with no registry forgets `apply`
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** After a restart it released the declared pin, and the next load evicted the model.

**Cause.** Its record was only in memory.

**Fix.** Its record is a note in the [one state](../one-state-folder.md#one-state-with-whole-spares), which is written before a command is confirmed.

**Test.** `pins_unpins_and_declarations_outlast_the_loss_or_restore_of_either_folder`, and `an_agent_with_no_registry_confirms_no_rollout_that_it_cannot_keep`.

**Cost.** `prefetch` and `apply` fail there while the state cannot be written.
