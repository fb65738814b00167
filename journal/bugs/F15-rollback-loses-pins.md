# F15. Going back to 0.2.0 loses pins
Status: fixed

**Found by** a separate test of the known limits, by a model.

**How it showed.** 0.2.0 evicted a pinned version, and its `unpin` was undone by the next upgrade.

**Cause.** The upgrade deleted 0.2.0's pins, and dated its unpins before every command.

**Fix.** Each stamp comes with the pins in 0.2.0's form. Their mode marks them, and they are never read back, so the list stays the only record. 0.2.0's note of an `unpin` counts by its date. A part's lease already held.

**Test.** `a_rollback_to_0_2_0_finds_the_pins_and_its_unpin_holds`.

**Cost.** An empty file for each pin in each tier.
