# K6. A deleted, restored or damaged state directory loses pins
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** After a reboot the pins were gone, and in the first two cases nothing said so.

**Cause.** There was one copy.

**Fix.** There are whole spares in every place that lasts: see [one state](../one-state-folder.md#one-state-with-whole-spares).

**Test.** `pins_unpins_and_declarations_outlast_the_loss_or_restore_of_either_folder`.

**Cost.** Up to three more synced writes for each change.
