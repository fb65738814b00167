# F117. A pin keeps a higher model out of another tier
Status: fixed

**Found by** a separate test of 0.4.0, by a model.

**How it showed.** A version that was pinned for disk, or for any memory, also held the RAM or the accelerator that the first model in the file needed.

**Cause.** A pin was charged only to its declared tier, though it keeps every copy.

**Fix.** It is charged to each tier that it holds, and gives way until the higher model has arrived.

**Test.** `a_pin_gives_way_to_a_higher_model_in_every_tier_that_it_holds`.
