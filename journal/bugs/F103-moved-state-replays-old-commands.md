# F103. A moved state directory replays old commands
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** After the documented move of `pins.json`, an old `unpin --fleet` took a later pin.

**Cause.** What had been obeyed lay in a second file.

**Fix.** It is part of the [one state](../one-state-folder.md#one-state-with-whole-spares).

**Test.** `pins_unpins_and_declarations_outlast_the_loss_or_restore_of_either_folder`, whose last case keeps only `pins.json`, and `what_0_4_0_kept_under_the_disk_tier_is_moved_under_a_live_reader`.
