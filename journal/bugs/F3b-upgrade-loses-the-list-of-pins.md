# F3b. An upgrade from 55530738 loses the list of pins
Status: fixed

**Found by** a separate test of upgrades, by a model.

**How it showed.** The new agent called both copies of the list damaged.

**Cause.** The list had gained a field with no default.

**Fix.** The field has one.

**Test.** `the_pins_and_disk_copies_of_55530738_carry_over`, on a fixture that this build wrote.

**Cost.** None.
